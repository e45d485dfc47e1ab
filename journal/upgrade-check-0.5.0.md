# A rolling upgrade with the programs of 0.4.0

The suite upgrades this release to a test-only next one, so the step from `3e9b97f8` was checked once with its real programs, against `d8dc14f2`.

A cluster with an archiving mirror, a retention rule and a standby of 3 + 3 nodes took up to 1,000 orders/s from a `submit` of 0.4.0, which a `tail` of 0.4.0 followed.
Every server was restarted with the new release, the new command added a mirror, and half of the servers went back and forward again. Then the standby was upgraded and
promoted, and the upgrade was finalized.

All 7,760 orders were acknowledged, and `tail` and `export --archive` had each at its slot. The rule reached the new site, `verify` passed the nodes and the archive, and a client of 0.4.0 still traded.

It had no fault, no gateway and no high load. Independent testers (models) ran eight further mixed-release recoveries and upgrades, and found the two faults that
[mirror-grants.md](mirror-grants.md) and [settings-across-generations.md](settings-across-generations.md) record.
