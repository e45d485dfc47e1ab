# C9: old entries were found one replay at a time

Independent testers (models) of the gateway, the core and the replicas found it.

| Symptom | Cause | Fix |
|---|---|---|
| After a crash of a gateway or client process, resumptions took 11 to 28 s | Each read its last order through a replay of its own | `RecentEntries` keeps each client's last entry and last orders at any age |
| Scattered reads waited 12 s | Replays ran in order of arrival, each from a checkpoint | The client and the replica work in slot order, and a replay continues; see [C1](bug-c1-reads-block-the-session.md) |
| `read_order_history` took 14 s after a quiet period with 1,500 leases | Renewals evicted the session's opening, whose replay starts before the last order | Renewals make no records since [B8](bug-b8-renewals-depend-on-one-session.md), and the last entry is kept |

## Cost

A replica uses up to 64 MiB more for payloads, and two records per client.

## Left

The kept records are not in checkpoints. After a restart, a replica replays for them again, though in one pass; [that is open](bug-resumption-slow-after-rolling-restart.md). A replay for an entry without
slots then still starts before the last order, unless [retention has removed that order](bug-closed-session-not-resumed-in-idle-log.md).

## Tests

`QueryServiceTest.ResumptionNeedsNoReplayAtAnyAge`, `SlowReplayTest.OneSweepServesScatteredReadsInAnyOrder`, and the regression tests
`gateway/gateway_failover_rejects_logins`, `core/resumption_waits_for_replays` and `replicas/read_replays_whole_quiet_period`.
