# Restarted full disks ignored an age rule

Found by an independent tester (a model) of the operator's tools.

**Symptom.** After a restart on full disks, `set-retention --max-age 40` reported a removal "now". The first one came 28 s later.

**Cause.** Expiry needs two clocks. On a full disk the second is the last checkpoint's time plus the monotonic clock, which misses the time before the start.

**Fix.** A rule's confirmation number is the Unix time on the operator's machine. A full node now raises the second clock to it, but not beyond its wall clock.

**Cost.** If both the operator's clock and a full node's clock are ahead, history expires early. A restart after the command counts from the command's time, until it is repeated.

**Test.** `storage/restarted_full_disks_ignore_age_rule`.
