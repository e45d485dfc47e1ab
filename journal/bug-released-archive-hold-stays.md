# A released hold stayed

Found by an independent tester (a model). After `remove-mirror`, `release-archive-hold` exited with 0, and retention stayed blocked.

**Cause.** The command sent archive number 0. The node released that number, and its own `cluster.toml` listed a higher one.

**Fix.** One function, `add_configured_holds`, gives the holds of a node's file to retention, to the release and to a promotion.

**Test.** `history/released_archive_hold_stays` fails at `3e9b97f8`.
