# Followers tolerated a leader that skipped distant memory nodes

**Found by** an independent tester (a model) of [the fix of C7](bug-c7-subscriber-stalls-on-backup-path.md).

**Symptom.** With the same cuts and a memory round trip of 130 ms, the subscriber got nothing in 20 s.

**Cause.** A node counted as working only if it answered a sync within 115 ms, although round trips of 250 ms are supported.

**Fix.** The sync may take the whole echo timeout, 460 ms.

**Cost.** More slow disks count as working, and so cost up to f leader changes.

**Test.** The regression test `replicas/distant_nodes_starve_subscriber`.
