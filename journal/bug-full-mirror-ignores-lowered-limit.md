# A full archiving mirror ignored its lowered limit, and trading stayed stopped

Found by an independent tester (a model), in a fix that no release had.

**Symptom.** After any restore or promotion, an archiving mirror filled its disk, and its hold filled those of the nodes. The operator lowered the
limit and restarted the mirror. Nothing committed in 30 s; 0.4.0 resumed after 1.1 s.

**Cause.** After each start in a generation above 0, a mirror's limits wait for a healthy majority, which may still copy history from it. A full node is
not healthy. The nodes waited for the hold, the hold for the mirror's disk, and that for the nodes.

**Fix.** While the mirror's disk has a fault and full nodes stop the log, the mirror applies its limits to the history before its archive's watermark,
even if the hold is released. In every other state it waits as before. Trading resumed after 1.1 s.

| Rejected option | Why |
|---|---|
| Count a full node as backfilled | It may lack history of which the mirror has the only copy. |
| Always remove archived history | The nodes backfill from a mirror's store, and not from its archive. |
| Store the generation whose backfill has ended | Disks that fill during a backfill would still deadlock. |
| Publish "my history is complete" in `PermissionTable` | Exact, but it needs a new format, and has that deadlock too. |

**Cost.** If the disks of the mirror and of the nodes all fill during a backfill, the removed history may then be in the archive alone. No test covers that case.

**Tests.** `archive/full_mirror_ignores_lowered_limit`.
