# B10: clocks of replaced or stopped replicas still counted

**Found by** an independent tester (a model) of the replicas.

**Symptom.** After two liars had been replaced, one later liar dated the log 40 days ahead, for good. With f = 0, the wrong clock
of a long-stopped replica did the same once one replica traded alone.

**Cause.** `LogClock` ranked the last statement of every replica, whatever its key or age. The lease time did too, so the same
liar could expire every lease.

**Fix.** Log format 3. A key replacement discards that replica's statement, and any statement expires after 1.5 s of lease time.
Format 3 starts with a batch that holds w statements under a new signature domain, so liars cannot have written its start under
0.2.0. Earlier batches replay under the old rule, in `session/version2_clock.cpp`. The layouts are unchanged.

The same mistake was in two more places. A follower kept a stopped peer's last statement and proposed it when it next led.
`AcknowledgmentAssembler` kept a peer's claimed progress after its link had closed, so two liars could disable that back-pressure for good.

| Option | Why not |
|---|---|
| Lower the old statement to the log's time | That time can be 2 s ahead, so the bound would become 4 s |
| Expire a statement after two rounds of other statements, as the count of running replicas did | Liars may state five times as often, and would expire the correct clocks |
| Change the rule for all batches | Stored histories would replay to other timestamps and session events |

**Cost.** Release 0.2.0 cannot read the new batches. A time that is already ahead stays ahead, because timestamps never fall.

**Tests.** `LogClockTest.StatementsOf*`, `LogClockTest.LastReplica*`, `ProposalQueueTest.DoesNotPropose*`, `AcknowledgmentAssemblerTest.*`,
and the regression tests `replicas/replaced_liars_keep_clock_votes` and `replicas/dead_replica_clock_sets_time`.
`LogClockTest.Version2HistoryReplaysUnderItsOwnRules` compares the checkpoints of both faulty histories with a digest that `b1a8ac1` computed.
