# A client without a session committed stale orders after a halt

**Problem.** A suspension closes the session, and that is what refuses the pending orders. A client that was cut off from its start had no session, so it
opened one after the resumption and committed its waiting orders, in 3 of 3 runs. Reading the code showed a second way: an opening that was signed before the halt
applied after it.

**The opening in flight** needs no clock. The state holds each client's resumption time, the opening signs the value of the client's first status, and it applies
only if both are equal. That costs 8 bytes per client and per opening.

**The client that has had no status** can be told from a later one only by clocks.

| Option | Result |
|---|---|
| Refuse the first opening after each resumption | Needs no clock, but fails every `submit` that follows `resume-client` |
| The replicas' monotonic time since the resumption | Never lets a stale order pass. But a replica that lags or has restarted states too low an age, and a liar can state 0 for ever |
| The resumption's timestamp in the log | A quorum agrees on it. But a leader whose clock is 1 s ahead refuses all clients for 1 s |
| Refuse only if both say so (chosen) | A false refusal needs a fast clock and also a replica that lags, restarts or lies |

**The limit.** A client that starts just before the resumption, with a fast link to the replicas and a slow one back, sees the same messages at the same local times as one that
starts just after it, with the delays exchanged and its clock shifted. So the boundary is uncertain by a round trip, or by the error of the clocks where they are trusted.

The false refusal does occur: in 1 of 400 random runs, a clock was 782 ms ahead and a replica applied the resumption after the client's start. Correct clocks, a resumption at the stated
time, and liars that state higher ages give the client the same statuses, and then its orders are stale. Refusing costs one new connection, so it stays.

`MissedSuspensionScenario` runs both cases with the client's clock correct, an hour ahead and an hour behind.
