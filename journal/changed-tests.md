# Review of changed tests

A fix can pass because its author weakened a test. So an independent reviewer (a model) read every
change to an existing test between b1a8ac1 (0.2.0) and 3ec67d8, and every change to a regression
script since aad45c0. It read diffs and journal files, and ran nothing.

## Verdicts

Most changed tests were stricter or as strict. Others followed an intended change of behaviour, such
as reads that move without their session, or a read error that fails the start of a node. Three
tests were weaker and four were doubtful.

## Repairs

| Test | Verdict | What the change had lost | Repair |
|---|---|---|---|
| `run_seed` (12f648a) | weaker | No assertion that a registry change completes | Asserted after the loss, so a change can still be pending during it |
| `RandomOperator` (12f648a) | weaker | Any refused change was signed again | A refusal is a violation unless the generation has risen since the signature |
| `LossOperator::resume_consumers` (12f648a) | weaker | The decided position, an upper bound, could excuse a false `kHistoryChanged` | The exemption uses the batch of the last delivered event |
| `SurvivorsAssembleAHistoryThatNoneOfThemHoldsWhole` (8a45be6) | doubtful | Node 1 no longer crashed before the trim | `SurvivorsAssembleAHistoryWhoseTrimReachedOnlyAMinority` has the original schedule |
| `restore/decided_slots_not_shared` (2cc3aea) | doubtful | A power cut replaced the clean stop and reboot | `restore/clean_reboot_keeps_decided_slots` requires all 5,010 slots and a new order, without `accept-loss` |
| `IntactNodesThatStallDuringAcceptLossLoseNoOrder` (78c54dc) | doubtful | A clamp excluded late stalls | The clamp is removed; a stall beyond the last frame starts after `accept-loss` |
| `History::check_slot_reads` (1f09f1a) | doubtful | Reads of an expired slot were not checked | They are compared with each other, with planted violations |

The check of refusals first failed in seeds 40, 134, 80164 and 80175. The simulated operator's own
retries had filled the replicas' request queues, and it took "retry after they are applied" for a
refusal. It now retries with the same signature.

## A restored check that fails

With the original schedule, the three survivors no longer assemble the history by themselves. They
[defer the trim](bug-running-replicas-trim-survivors.md) while they are a minority, so none has the
checkpoint's state, and the scripted replicas had stopped answering when the majority returned. The
test marks only that as expected. It then lets the replicas answer, without a new trim request, and
requires the whole history on all three nodes.

## Second review

Another independent reviewer (a model) read the later changes, and questioned three. The first two remain:

- `core/mixed_timeouts_collapse_throughput` counts as 16 processors instead of 4. It offers 150,000 orders/s, and failed once while
  builds and other clusters saturated the machine. Its CPU demand was not measured, so that failure may be the product's, as in E11.
  Two other heavy tests count as 8 as a precaution.
- `network/feed_logins_rejected_on_idle_cluster` may pass, because the bug is a race against a 5 s timeout. No pass has been seen.
- Since a refusal must last 3 s, the test of key refusals in `session_failure_test.cpp` no longer shows that two refusers do not
  suffice. The timer has [since been removed](bug-lagging-replicas-close-valid-key.md), and the test has two refusers for an hour.

## Third review

Another independent reviewer (a model) read the changes from 1f4fde6 to cefbf9d, and compared the ported scripts with the testers' own.
All eight tests pass with these repairs.

| Test | Verdict | What the change had lost | Repair |
|---|---|---|---|
| `read_missing_slots` (dd64fc4) | weaker | Slots that survive before a lost range counted as expired | The shortcut applies only in generation 0 |
| `FlippedBitsAndTruncatedFilesAreDetectedAndRepaired` (d6345de) | weaker | Running nodes needed only one repair | The wait for their repairs is back, before the single `verify` |
| `BacklogBelowTheCapacityDrainsWithoutALeaderChange` (0da9419) | weaker | It was deleted | Restored |
| `replicas/opening_budget_deposes_correct_leaders` | weaker | Faster links than the tester's | 60 Mbit/s |
| `gateway/login_retries_prolong_outage` | weaker | The members that stay logged in | Restored |
| `StallScenario` (ee32753) | doubtful | Resumptions that need the stalled nodes | `ResumptionThatNeedsStalledNodesEndsWithTheStall` |
| `admin/closed_reader_reports_not_committing` | doubtful | Four of ten readers | The tester's workload |
| `storage/node_moved_back_votes_with_old_disk` | doubtful | It passed if the node never started | That, and an accepted replacement, fail the set-up |

A fourth reviewer (a model) read the changes up to f25b7cb. The repair of `read_missing_slots` had broken another test, so its shortcut was replaced by
up to 32 concurrent subscribers. Their timeouts then added up, which was weaker; they now share one deadline.

## Fifth review

An independent reviewer (a model) read the changes from a057335 to 2303763, and prescribed these repairs, which pass.

| Test | What the change had lost | Repair |
|---|---|---|
| `SlowNetworkScenario.LeaderChangesEndAndTheLinkIsUsed` | It skipped after one further term | Strict again |
| `run_seed` | Any run without an acknowledgment was checked a second time | Only if its one client is between two keys |
| `CheckpointOnOneNodeOutranksAnOlderLogOnTwo` | Recovery without the operator | A second case, in which peers confirm the nodes |
| `ReadTest.QueriesAscend*` | Concurrent queries | `ReadsAreBoundedAndTimeOut` requires seven after the first answer |

`memory_node_fuzzer` rejected the valid `KeyAttestation` that answers a `RootSignatureRequest`, in the runs that generated one. It now decodes that reply, and the two
other messages that a node sends outside `NodeMessage` and `Request`: `RetentionEstimate` and `PeerStatus`.
The sixth review found this change as strict.

## Sixth review

An independent reviewer (a model) read the changes from 2303763 to 3075501, and ran nothing. It compared the regression scripts added since
4a8d190 with the testers' scripts of the same name, where one exists. The fifth review's repairs and all changes that this table omits are as strict.

| Test | Verdict | Finding | Prescribed repair |
|---|---|---|---|
| `network/large_reads_collapse_shared_downlink`, `network/resumptions_collapse_shared_downlink` | weaker | 10 and 70 clients, fewer than in the tester's scripts | 20 and 100 clients |
| `library/python_order_outlives_timeout` | weaker | Its two calls may take 6 s together; the tester allowed one call 2 s | 2 s for each call |
| `WatchTest.LaterSyncRequestsDoNotPostponeTheFirstReply` | weaker | It no longer requires that the first reply answers request 1 | That assertion, after the skip |
| `SlowRecoveryAtScale.OrdersPassIsolatedReplicasOnALossyNetwork` | weaker | The expected failure also covers a client that closes or never finishes | It covers only waits over the limit |
| `network/many_resumptions_fill_downlink` | weaker | The expected failure also covers a wrong order number at a resumption | `fail_test` for that |
| `library/event_consumers_fail_after_quiet_period` | doubtful | It resumes by position. The former case, by slot with no event missed, still fails and has no test or known issue. Any error of `tail` satisfies the set-up | The former script as an expected failure, with its known issue; the set-up requires the retention error |

The repairs are applied, except that the tests of the shared downlink keep 10 and 70 clients. On a loaded machine, 20 readers waited 2.3 to
over 5 s against the limit of 5 s, and 100 resumptions took 4.2 to over 7.5 s against 7.5 s; each size failed once, under the highest load. These sizes
are therefore the timing-dependent expected failures `network/twenty_readers_fill_downlink` and `network/hundred_resumptions_fill_downlink`.
The former script of the last row is `library/events_by_slot_fail_after_quiet_period`.

A model that did not write it read the later change of `restore/unmirrored_survivors_lose_orders`. Its set-up now erases a survivor that stays
sealed, as the runbook says. Its assertion, that every order is readable, is as strict.

## Seventh review

Two independent reviewers (models) read the last two changes, and ran nothing. The set-up of `restore/accept_loss_hides_read_error` is as strict.

`core/outage_backlog_expires_leases` became the expected failure of [another bug](bug-backlog-outruns-retention.md), and is **weaker**. A client reports the retention error
instead of an expiry if both occur. An expiry ends all 600 leased sessions of a poller, so the test now fails outright at 600 errors of any kind. It still misses an
expiry of which fewer clients learn within 30 s, all with the retention error. The prescribed repair was to require that the log has no `lease_expired` close; [a count of the open sessions](ci-schedule.md#ceilings) now does that.

## Changes for release 0.4.0

An independent reviewer, a model that wrote none of these changes, read the tests that were changed or deleted from 308cd93 to e841537. It built and ran nothing.
A change that the tables omit is as strict as the original, or tests the new rule as strictly. The repairs are prescribed, and none was applied when this was written.

| Test | Verdict | Finding | Prescribed repair |
|---|---|---|---|
| `restore/refused_order_on_survivors`, `support/refused_order.py` | weaker | It required that a report which keeps an unproven order says "Slots A to B are not proven committed". The test now drops the order, and no test checks that warning | Require that warning in `restore/incomplete_backup_omits_tail`, which keeps such an order |
| `replicas/current_file_rejects_replaced_majorities` | weaker | Only the former control remains, and any failure of `submit` passes. The deleted expected failure was the only evidence that the impostor cluster can acknowledge an order, so `replicas/stale_file_trusts_replaced_keys` also passes with a broken impostor | The set-up requires an acknowledgment for the client with the stale file, which is the stated limit |
| `throttleWrongPasswords` | weaker | It limited checked passwords to 5 plus one a second. It now requires that all 200 concurrent attempts are checked, and only delays them, so no test bounds the rate of guesses. It no longer checks that the throttle ends, or spares the first five attempts. The other account's login is not timed, so the throttle cannot fail it | Require by the metric `logins_total` that five attempts, the other account and a login after the interval are not delayed. State in `docs/reference/gateway.md` that the delay does not limit concurrent guesses |
| `gateway/fast_clock_rejects_newest_login` | weaker | Either connection may remain, and it need not be accepted. The new rule is that the later opening takes the account | The remaining connection must be accepted and get an answer to an order, with no further opening |
| `SlowNetworkAtScale.LeaderChangesEndBelow*` | weaker than its first ceiling | Its ceiling of 2 leader changes, new in this release, failed after a change to the deposition hint: seed 1 went from 0 to 3. It then became a mean over 12 seeds, which allows one seed 24. The first ceiling was wrong, since three seeds already exceeded it, but their sum also rose from 13 to 18, and nothing shows that this is noise. The test left the quick and ASan runs. It is stricter than at 308cd93 | Also at most 6 for each seed. Compare more seeds before and after the change |
| `replicas/slow_memory_clock_stops_log_time` | weaker | Timestamps ascend, so the lag of at most 3,600 s cannot fail. No lag is required, so its end can pass without the trigger. The control measures once after 10 s, formerly after 7, 14 and 21 s | `fail_setup` unless the lag exceeds 6 s; three measurements in the control |
| `LogTimeScenario.NoBackdatingOfARevocationsClose` | weaker | The scripted operator contains its own copy of the fix, so the test passes if `OperatorClient` stops waiting | A test in which `OperatorClient` signs nothing until f + 1 replicas are current |
| `RejoinTest.PeersExposeADisk*`, `RejoinTest.OldDiskNeverVotes*` | weaker | Three rebooted nodes now wait in any case, so `kWaiting` no longer shows that the old disk was detected. The refusal of `vote-from-disk` still does | Reboot all five; require that node 1 votes unaided and node 0 does not vote from its disk |
| `LivenessTargetAtScale.ThreeNodes*`, `OutageAtScale.*PowerCut` | weaker | They send `vote-from-disk`, as the new rule requires. Neither limit now covers the unaided recovery, with its read set of four, under load | A variant of each with four memory nodes and no command |
| Mutant `no_abstention` | weaker | It also disables the rule for unverified disks, so no mutant removes only the abstention | Keep the former edit as a second mutant, with a test of `RejoinTest` |
| `--keep-unproven` in 40 files, and as the default of the simulator's `LossOperator` | as strict for the old rule only | One test was seen to need it. The others would not notice if `accept-loss` stopped for orders that the disks prove. That includes `restore/unmirrored_survivors_lose_unproven_orders`, whose fix is to store that proof | Remove the flag where the test idles before the loss: `support/unmirrored_survivors.py`, `restore/running_replicas_trim_survivors`, `restore/old_backup_overrides_survivor`, `restore/decided_slots_not_shared` |
| `restore/backup_counts_unconfirmed_store` | as strict for the old rule only | The test and its control pass `--allow-incomplete`, so a warning suffices, while the new rule is a refusal | Require the refusal first; no flag in the control |
| `gateway/stale_login_costs_no_order`, which replaces four tests | weaker | No case has a stale login at a gateway without an index, or checks the number in Login Accepted after the takeover | Add an account at such a gateway, and require the number 2 for a login with sequence number 0 |
| Property tests | changed seed | Seed 1 no longer runs. The seed follows the checksum of `CHANGELOG.md`, so any edit of that file hides a failure | Run seed 1 too, and keep each seed that has failed |
| `LeasedLogTimeScenario.NoBackdatingOfAReleasesClose`, a new test | loose | It accepts every close cause but `kLeaseExpired` | Require `kAbandoned` |

These changes need no repair of the test, but a reader should know them:

| Change | Remark |
|---|---|
| Expected failures that now assert a limit: `NewClusterScenario.WaitsUntilEveryMemoryNodeHasAnswered`, `KeyAttestationTest.RefusalOfTheKey*`, `SessionFailureTest.NewestClientWithASlowClock*`, `MemoryUpgradeTest.StoreThatStatesNoDurability*`, `SupersededRevocationTest.IsRepeatedOnlyOnRequest*`, `gateway/retention_outruns_index` | They pass because the expectation changed. Their scenarios have the former outcome, at best with a remedy or a better error, so they do not count as fixed bugs |
| Five deleted gateway tests of clocks and SYN cookies | Four sent an early order, which now rejects the login first; the fifth varied only the gateway's clock. `gateway/skewed_replicas_revive_old_login`, `gateway/lost_handshake_repeats_orders` and `gateway/slow_proxy_repeats_orders` pass through that same rejection |
| Mutants `timeout_grows_in_outage`, `window_never_grows` | Unit tests catch them. Their former scenarios did not at 308cd93, according to the author, and were not strengthened |
| The random runs' new fault | Seeds 1 to 200 draw other faults, so results for earlier seeds do not carry over |
| New ceilings | Stricter than none. That of `support/shared_downlink.py` allows 100 s beyond the limit and any error, also where the measured wait is about 5 s. `library/unhinted_order_stays_unknown` and `gateway/lagging_index_rejects_logins` have none |
| Simulations' timeout, from 600 to 1,500 s | It only detects hangs; their limits are in virtual time |

**Not read:** the commits 1ce6e33 and 843ef6d, which move files and rename namespaces; new tests, except the named replacements and some of those in changed files;
binary fixtures, `tests/fixtures/format-7.txt` and `tests/fixtures/history.sh`; the production code, except parts of `accept-loss` and `vote-from-disk`; the proofs of the stated limits; and
whether the new rules make other, unchanged tests unable to fail. The numbers of leader changes and the measured waits are the authors'.

**Repairs made afterwards.** The warning about a kept order, the refusal of `backup`, the lag in the set-up of `slow_memory_clock_stops_log_time`, the cause
`kAbandoned`, and the statement about concurrent guesses. The other repairs are open. The reviewer's "seed 1 went from 0 to 3" is unsupported: the twelve
results were printed in the order in which the runs ended. Seed 1 had at most 2 before, and 4 after.

**Changed after the review, and not reviewed.**

| Test | Change and reason |
|---|---|
| `LogTimeScenario.NoBackdatingOfARevocationsClose` | Its operator counted replies, so the liar's three replies to queued queries made a quorum. It counts replicas now, as `OperatorClient` does |
| `HistoryGapScenario.GapOnNodesThatWereOnlyAbsent*` | It resets the links of a node that it wipes. A trace showed held replies from that node to two peers, which hid the end of those links, so only two peers could witness its rejoin |
| `core/outage_backlog_expires_leases` | It runs while nothing compiles. Its control, which CI had never run, failed beside the sanitizers' builds with 2 retention errors |

## Changes with mirrors, the archive and ingress shards

An independent reviewer, a model that wrote none of these changes, read the 107 test files that were changed or deleted from ebdfa8e4 to 03a34d99. It built and ran nothing,
and only skimmed `format-7.txt`. Eight tests are weaker. The other 99 files are as strict, or test a new rule as strictly. No repair was applied when this was written.

| Weaker test | What a broken product can now pass | Prescribed repair |
|---|---|---|
| `ClientScenario.ClientThatIsCutOffBeyondRetention*` | Nothing shows any longer that retention removed the entry. Only a scripted cluster still requires `kUnknown` with `kOutOfRetention`, so real replicas could leave that client waiting | Before healing, require that `trim_slot` has passed the order's slot. Keep the former assertions in a variant whose ingress alters the entry, so that the client needs every digest |
| `restore/interrupted_backup_and_restore` | It compared all bytes, and now only the orders, one line of `verify` and the names of other files than segments. A repeated `restore` can write a wrong node state or generation, or leave extra segments | Also compare the number of segments, and the state and generation of the started node |
| `HistoryTest.RetentionBySizeFreesSegments*` | The new wait of 10 s precedes all assertions, so retention itself can be 10 s late | Move the wait and the check of disk use to the end |
| `SubmissionSchedulerTest.DropsTheEntriesOfASessionThatHasMovedAway` | It allowed no bundled entry after a move. Its successor `ShardedIngressTest.BacklogWaitsInTheShard*` expects 48 KiB of them, and does not check their effect | Apply those entries, and require that the last slot and the session's state are unchanged |
| `library/events_by_slot_fail_after_quiet_period` | The original trigger, a log with no event after slot 1, no longer runs, and the payload is not checked | Run the scenario with and without the second session, and require the payload |
| `restore/backup_with_stale_node` | It reads `first_slot` again after each command, without a bound. If retention removes too much meanwhile, even an empty result passes | Require that `first_slot` has advanced by at most one checkpoint interval |
| `TrafficMeterTest.BurstIsDenseAtOnceAndThenExpires`, deleted | The first event after a long pause can resume polling | After dense traffic and one event 100 ms later, require that `is_dense` is false |
| `EntryCacheTest.CacheReturnsIntactRecordsAfterAnyEviction` | Six more records can stay, because eviction is by chunk | None: the minimum and the byte limit are unchanged |

The repairs of `RetentionBySizeFreesSegments*`, `DropsTheEntries*`, `backup_with_stale_node` and `BurstIsDense*` are applied, as are the sentence in
`generations.md` and the first repair of the attestations below, which compares the files' keys. No reviewer has read them. The others are open.

**Unproven heartbeats before a lost range.** [The argument](archive.md#unproven-heartbeats-before-a-lost-range) holds, and `verify_interval` already keeps them if no batch is missing.
It assumes a checkpoint of a later term; within one term, an equivocating leader gives the second execution. The same slots are reported only for heartbeats: unproven
orders there enlarge the range, which `generations.md` should say.

**Shared key attestations.** Reuse by a new channel is sound. The expiry counts from the request, so the threat model's 10 minutes hold, if its "link" means the connection. Two gaps remain:

| Gap | Prescribed repair |
|---|---|
| A `Poller` has one attestation for each cluster identifier, but each client verifies against its own `cluster.toml`. If one client's file lists three leaked, replaced memory node keys, a forged attestation also reaches clients whose files have the new ones. With three leaked replica keys in their files, they accept false acknowledgments, which they formerly rejected | Share an attestation only among the clients of one `Cluster`, and test two directories on one `Poller` |
| `LinkVerifierTest` sets `connection_times` and `delivery_time` itself, and no other test checks them. Without the second assignment in `MultiplexedConnection`, an attestation never expires | Test a renewal and a reconnection over a real shared connection, with a mutant for each assignment |

## Review of those repairs, and the open ones

A model that wrote none of them read the repairs of 28dde1a7 and efcc3bc0, and the three earlier changes that had no review.

| Change | Verdict |
|---|---|
| `RetentionBySizeFreesSegments*`, `EntriesThatAreBundledAfterAMoveHaveNoEffect`, the end of polling in `SteadyOrdersAreDense*` | As prescribed, and as strict as the originals |
| `restore/backup_with_stale_node` | Still weaker by one interval. It is strict again, with [its cause proven](ci-intermittent-failures.md) |
| Shared attestations compare the files' keys | Incomplete: a client verifies under the latest keys that its process has learned, which can differ between two equal files. Those keys are now compared |
| `NoBackdatingOfARevocationsClose`, `GapOnNodesThatWereOnlyAbsent*`, the stage of `core/outage_backlog_expires_leases` | As strict. No assertion changed, and the first counts replicas as `OperatorClient` does |

The same model then made these changes, which nobody else has read.

| Test | Change |
|---|---|
| `CutOffClientScenario.*`, formerly `ClientThatIsCutOffBeyondRetention*` | Every node must have removed the order's slot. A second case alters an entry, and requires `kUnknown` with `kOutOfRetention` from real replicas |
| `restore/interrupted_backup_and_restore` | Also compares the names of the segments with records, and the generation, epoch and trim slot of the started node, which must be waiting |
| `library/events_by_slot_fail_after_quiet_period` | Runs with and without the second session, and requires the payload |
| `SharedLinkScenario.NewConnectionNeedsANewKeyAttestation`, `KeyAttestationExpires*` | New. Each catches the mutant of one assignment in `MultiplexedConnection` |
| `replicas/current_file_rejects_replaced_majorities` | The set-up requires that the impostor acknowledges an order of the client with the stale file |
| `gateway/fast_clock_rejects_newest_login` | The remaining connection must be accepted and get an answer. It waits up to the promised 5 s for the other's close, instead of sleeping for 3 s |
| `library/expired_lease_fails_pending_reads`, `RollingRestartCountsAsTransfers` | [They asserted races](ci-intermittent-failures.md). The second now allows `joined` for two of four followers; simulations fix each order of events |

Of the repairs for release 0.4.0, those of `throttleWrongPasswords`, `LeaderChangesEndBelow*`, `OperatorClient`, `RejoinTest`, the power cuts at scale, `no_abstention`, `--keep-unproven`,
`stale_login_costs_no_order` and the property tests' seed were not made here.

## Changes with the standby site, limits, key rotation and the engine library

The changes to existing tests from 65a68135 to 2aeb1509 are model-reviewed, by a model that wrote none of them. It built and ran nothing, and
did not check the samples of `format-7.txt`, an unreleased format. No repair was applied when this was written.

| Weaker test | What it no longer catches | Prescribed repair |
|---|---|---|
| `SlowDiskAtScale.BacklogOfALongOutage*` | Back-pressure now rejects about 4,360 of its 5,000 orders, and the test drops them. It would pass if none were accepted. An application that retries, as documented, keeps the whole backlog, yet the known issue was removed | Require at least 600 accepted orders. Add a case that retries, with the former ceiling of 8 s, and restore the known issue if it exceeds 5 s |
| `library/abandoned_close_after_quiet_period` | It gained a snapshot from before the backup. According to its author, the former scenario, which passed, now stops with a retention error. That regression has only advice in `engine.md` | Keep the former script as an expected failure, with a known issue |
| `FixedSeeds` 80161, 94197 and 2963 | They were kept for the bugs that they found. Two new faults and a new lie change every draw, so nothing shows that they still reach those bugs | Enable new faults only from a higher seed on, as for rotations, or show by a mutant that a scenario catches each bug |
| `core/old_reads_expire_leases`, `core/recent_read_waits_for_few_old_reads`, `core/order_history_replays_quadratically`, `replicas/read_replays_whole_quiet_period` | They are unchanged, but the author of the batch index saw no replay or no wait in them, which was their trigger | Read own slots or restart the replicas first, and `fail_setup` unless `history_replays_total` rises |
| `RecoveryScenario.ScatteredReadsKeepUp*` | It requires 25 replays instead of 100, so slower replays can keep up | Read more own slots, and require 100 |
| `OutageAtScale.*` | An order that back-pressure held counts as finished even if it is then refused | Require `kCommitted` for those orders too |
| `network/many_resumptions_fill_downlink` | It now uses own links. No test covers 300 clients on shared links, although the known issue recommends them, and their one run took 11.2 of 12.4 s | Keep that case as a timing-dependent expected failure |
| `LeaseClusterTest.EnginesSendEachReportOnce*` | No standby runs when the publisher is killed or paused, and any number of later takeovers passes. `EngineScenario.StandbyTakesOver*` covers this only in simulation | Start the standby before each fault, and compare the session number with its value just before the fault |
| `library/engine_digest_differs` | Its SIGTERM can precede the close, and it then passes without the trigger | Wait for the close, and `fail_setup` unless the two points differ |
| `library/engine_snapshot_keeps_abandoned_events` | Its set-up reads the summary, so it passes if the snapshot lacks the event | Require a file `book.abandoned-N` after the restart, except in the control |
| `HealthTest.RollingRestartCountsAsTransfers` | Two of four followers may report `joined` | None: the former assertion was a race, and simulations fix each order of events |

| Verdict | Tests |
|---|---|
| Stricter | `CutOffClientScenario.*`, `LastOutcomesTest.EqualTheHistory*`, `library/engine_prints_abandoned_digest`, `library/events_by_slot_fail_after_quiet_period`, `restore/backup_with_stale_node`, `restore/interrupted_backup_and_restore`, the impostor's set-up, `core/resumption_slow_after_rolling_restart`, and the other three `network/*_fill_downlink`, which now run while nothing compiles |
| Stricter for random slots | `core/old_slot_reads_wait`. Its readers now share links, which its author did not list. No test covers slots that are older than the index |
| As strict | `gateway/fast_clock_rejects_newest_login` (5 s is the promise), `library/expired_lease_fails_pending_reads` with `ReadSucceedsBeforeTheEndIsConfirmed*`, `TwoEnginesAgree*`, the moved `OrderBookTest`, `FitTheCheckpointOfTheMostClients`, `MalformedBatchIsEmpty*`, `BatchWithAnUnknownKind*`, the mutant `snapshot_without_saved_clients`, the checkers, the simulated network, and all other changes to fixtures |
| Obsolete | The lying client's `kCloseSession`, which an ingress now rejects. A lying ingress can still bundle one, which unit tests of the state machine cover |

## Review of the last two changes

A model that wrote neither of them read these, and ran nothing.

| Test | Change | Verdict |
|---|---|---|
| `gateway/slow_feed_readers_fill_memory` | It counted every descriptor as a socket: 58 normally, of which 8 belong to the replay workers, and 61 once, against a limit of 60. It now counts sockets. What the three were is unknown | Weaker by about 8 sockets, since the limit stayed at 60. That is the number which its comment derives, and one subscriber for each login would need 500 or more. Other descriptors have no limit. No repair: a lower limit would assert a race with the subscribers' redials |
| `PromotionScenario.PlannedPromotionDeliversPendingOrdersExactlyOnce` | Its mutant survived after a change of timing. The client is now paused during the promotion, so it cannot learn its outcomes earlier | Stricter for its purpose; no assertion changed. The `--promotion` seeds cover clients that run during the command |

## Repairs before release 0.4.0

The same model made these repairs, and ran each test and mutant.

| Test | Repair |
|---|---|
| `FixedSeeds` 80161 and 94197 | No test aimed at their bug. `LearnerTest.WaitsForTheSourceOfItsCheckpoint*` does, and catches the mutant `retention_error_without_source` |
| `FixedSeeds` 2963 | `ManyReplicasScenario.ReadTriesEachIsolatedReplicaOnce` catches the mutant `read_revisits_failed_replica`. All three seeds still run |
| `RecoveryScenario.ScatteredReadsKeepUp*` | Clients also read 20 of their own slots a second, and it requires 100 replays again |
| `OutageAtScale.*` | No order may be refused. A new case restarts four memory nodes and sends no command, as does `LivenessTargetAtScale.FourMemoryNodes*` |
| `LeaderChangesEndBelow*` | Also at most 6 leader changes for each seed. Of seeds 1 to 48, 30 had none, 8 one, 7 two and 3 three |
| `RejoinTest` | Two new cases reboot all five nodes, and require that only the old disk abstains. One catches the mutant `rollback_not_detected` |
| `no_abstention` | Its former edit is the mutant `empty_node_does_not_abstain`, which a `RejoinTest` catches |
| Property tests | They also run with seed 1. Seeds 2 to 200 passed once |
| `library/engine_digest_differs` | It repeats the comparison until the two copies have stopped at different points, and checks every pair |
| `library/engine_snapshot_keeps_abandoned_events` | It requires the file `book.abandoned-N`, except in the control |
| `core/order_history_replays_quadratically` | The set-up requires a replay |
| `BlackBoxViolationTest` `InventedSuspension` | It is reported under `suspension` instead of `sessions`, since the log of faults can now justify that cause |

**A test file that was never built.** A new mutant of `AnswerWindow` survived because its test did not exist: `answer_window_test.cpp` was missing from the list of sources
since it was written. That list is now a pattern, and no other test file is missing from the build. One of its five tests failed, by its own mistake.
`DistantLinkGetsAGrowingWindow` had no query left after 12 rounds; it now requires the same window after 9.

**Mutants of shards break no promise.** A shard that gets no MACs survived in a scenario, because its clients time out and use another link. One that is never
bundled did not finish within 100 s, and a binding in the wrong shard crashed. `ShardScenario.*` therefore asserts that no client times out.

These repairs were not made, because each would add a dependence on real time to CI:

| Test | What it lacks | What covers that without real time |
|---|---|---|
| `core/old_reads_expire_leases` | Slow reads. In one run, all 10,000 reads were answered, and no replica had replayed since its last restart | `ReadBacklogAtScale.*`, `ReadTest.QueryOfAMoveOvertakesAllPendingReads`, `QueryServiceTest.QueryOfASessionWaitsForNoRead*` |
| `core/recent_read_waits_for_few_old_reads` | Slow reads | `ReadTest.ReadOfTheNewestSlotDoesNotWaitForASweep`, and `AnswerWindowTest.FirstSmallAnswer*` with the mutant `read_window_opens_slowly` |
| `replicas/read_replays_whole_quiet_period` | A replay; one run had none. It still fails if the read replays the quiet period | `QueryServiceTest.ResumptionNeedsNoReplayAtAnyAge` |
| `LeaseClusterTest.EnginesSendEachReportOnce*` | A standby that runs before each fault. It could take over at any stall, so the fault could hit the wrong copy | `EngineScenario.StandbyTakesOver*` |

## Review of the last changes for release 0.4.0

A model that wrote none of them read the other authors' changes to tests from 45b90f5f to afe9c08e. It did not check the binary fixture or `format-7.txt`, and ran no test against its original bug.

| Weaker test | What a broken product can now pass | Decision |
|---|---|---|
| `core/short_timeouts_collapse_many_clients` | Any refusals in two of 13 seconds. A first version allowed them in six | Kept: a stall of the machine refuses orders correctly, and the bug refused 54% throughout |
| `replicas/new_clients_depose_majority_leader` | Any number of terms that a connected replica enters by a timeout | Kept. The new `CrashOnlyLinkCutScenario.PassingClients*` allows no term at all, and catches the bug as the mutant `passing_client_counts_as_waiting` |
| Random runs | Three false refusals for a missed suspension after each resumption, whatever the clocks. Each retry restarts the session's 5 s | Kept: [clocks cannot rule them out](bug-unopened-client-outlasts-halt.md), and two scenarios allow none. Eight of seeds 6,001 to 12,000 failed without it. Still open: allow the retry only in runs with a wrong clock or a liar |
| `replicas/round_trip_protects_slow_leader` | A liar that is excused only by the latency of real disks | Kept: its trigger is the network's round trip, which is unchanged |
| `upgrade/release_data_after_retention` | A login and a replay of 30 s, instead of 8 and 10 s | Kept: it tests the content |

| Verdict | Tests |
|---|---|
| As strict, with another schedule | `restore/damaged_survivor_hangs_subscriber` and `restore/old_backup_overrides_survivor` now write their history with three memory nodes, so on the backup path. `replicas/timeout_cap_assumes_two_liars` can transfer the leadership after its stalls, where its set-up used to fail. The two `network/many_resumptions_*` run in the `load` stage, and `replicas/opening_budget_deposes_correct_leaders` runs alone |
| As strict | The other set-ups that wait for a stored slot, a leader or a paused backup; the timeouts of 2 s in `replicas/stopped_twin_resigns_survivor`, `admin/moved_replica_stays_resigned`, `restore/verify_misses_recent_damage` and `storage/bad_sector_at_start`; `AnswerWindowTest.SlowLinkQueues*`, `ConnectionTest`, `WorkDoesNotGrow*`, `test_engine.py`, the edited mutants and the harness |
| Stricter | `gateway/restore_after_retention_rejects_members`, `standby/interrupted_standby_commands`, `standby/promotion_needs_active_format`, `library/python_unused_iterator_omits_events`, `SuspensionTest.SkipsOpenings*`, and the check of replaced stream keys, which now applies without liars too |

**Races in the new tests with real processes.** Reading found one. `library/abandoned_close_without_older_snapshot` had to fail, but an engine that stalls until its stop
has not applied the close, and then continues. It is now a timing-dependent expected failure. Under random pauses of 20 to 300 ms, `AdminTest.TransferSucceeds*` passed 30 of 30 runs, and seven new or
rewritten regression tests gave their expected result in 4 of 4 each. The two new Python tests and the tests of the 0.4.0 fixture were only read.

Two later changes were read too, and are as strict: the recorder's feed now runs to the highest acknowledged slot instead of the last one (5615057b), and two more load tests run alone (4cb2b58f).

## Not yet reviewed

The changes under [Repairs before release 0.4.0](#repairs-before-release-040), which this reviewer made.

The mutant `commit_tracer_ignores_memory_nodes` survived after 664c2108, which also blames the memory nodes that owe a sync. A paused node owes both a write and a sync, so
either rule names it. The mutant now removes both, which is **weaker**: no test fails if only the rule for writes is removed. No scenario that was tried separates them. With three slow disks
or longer timeouts the mutant still survived, and two paused nodes cause an abort before a commit counts as slow.

## Review of the changes for release 0.5.0

A model that wrote none of them read the changes to existing tests from 3e9b97f8 to 1a0e2b18, and compared each adopted script with its tester's original. It ran nothing.
The scripts that 1716e94b added without an original at hand were compared with that commit. Scripts that changed only in markers, ceilings, flags, imports or types are not listed.

| Weaker test | What a broken product can now pass | Repair |
|---|---|---|
| `client_control_scenarios_test.cpp`, `ClientWithoutAStatusOpensNoSession` | A client without `has_waiting_orders` that opens although it started long before the resumption. Each new unit test of that close sets the option too | Add the case without the option, with a resumption over 4 s after the start |
| `standby/promotion_keeps_history_after_gap`, formerly `promotion_refuses_*` | A gap that is too long: its end comes from the command's own report, and the slot after it is not read | Repaired: the gap must end exactly before the first slot in mirror-5's status, and every slot from that one on is read |
| `engine/slow_commit_log_blames_leader` | Any blame, if a second replica blames the leader in six of the eight pauses | Repaired: it pauses until eight count, and fails the set-up after 200 pauses, which is a count and no deadline. `SlowCommitScenario.IdleFollower*` covers the rule |
| `limits/distant_subscriber_never_catches_up` | A subscriber that lags before its pause counts as the known issue | Put the former 0.5 s into the ceiling |
| `replicas/transfer_reaches_wrong_replica`, removed | A wrong transfer that only real processes show | Kept: the script could not separate the bug from a stall. `ConsensusScenario.TransferOutlasts*` and its mutant replace it |

Two kinds of expected failure check little. `limits/login_burst_is_rejected_repeatedly` allows seven of eight logins to fail, although it has passed since the gateway paces logins.
`gateway/promotion_hides_disconnect`, `logins_wait_for_backfill` and `waiting_replays_block_feed_resumption` are marked as timing-dependent, so a fix would not show.

| Verdict | Tests |
|---|---|
| As strict, for a changed behaviour | `test_engine.py`, `engine_scenarios_test.cpp` (`UnpublishedMessagesAreLimited`), `engine_state_test.cpp`, `ingress_test.cpp`, `config_test.cpp`, `promotion_steps_test.cpp`, `archive/export_hides_unreadable_archive`, `gateway/stale_login_costs_no_order`, `library/restore_after_quiet_period_stops_engine`, and `archive/accept_loss_reads_mirrors`, whose removed refusal is in `history/accept_loss_checks_operator_log` |
| As strict, with an exact trigger | In `standby/`: `abandoned_promotion_blocks_accept_loss`, `lost_standby_strands_sealed_site`, `remove_standby_erases_promoted_site`, `repeated_promotion_rejects_positions` and `promotion_seals_site_without_mirror_quorum` |
| As strict, with another set-up | `standby/consumers_lock_out_promotion`, `limits/full_mirror_hides_history_from_accept_loss`, `limits/gateway_restart_cancels_many_members`; the other `limits/*`, `core/numbered_reruns_wait_for_replays` and `archive/archive_replay_slower_than_log`, whose options became their defaults; `many_pollers.cpp`, `many_subscribers.cpp`, `stress_support.py`, `prometheus_support.py`, `distant_directory.py`, `mock_s3.py` |
| As strict, for format 8 or a new flag | `format_activation_test.cpp`, `log_clock_test.cpp`, `tests/next_release`, `upgrade/rolling_upgrade`, `standby/promotion_needs_active_format`, `standby/promotion_keeps_longer_mirror`, `run_local_check.py` |
| As strict, mutants and harness | The mutants `abandoned_session_not_released`, `outdated_mirror_shrinks_quorum`, `standby_known_only_from_file`, `two_promotions_share_a_lineage` and `unopened_client_outlasts_halt`; `stored_history_test.cpp`, `snapshot_reads_test.cpp`, `ingress_timer_test.cpp`, `link_verifier_test.cpp`; the three shims, `interruption.py`, `link_proxy.py`, `release_fixture.py`, `schedule.cmake` and the CMake lists; the simulator's `loss_operator`, `promotion_operator`, `network`, `process`, `scripted_peer`, `simulated_link` and `simulation` |
| Stricter | The simulator's `client_process` and `random_operator`, which no longer retry after a resumption; `RandomEngineScenario`, `alerts_test.yml`, `run_mutants.py`, `engine/diverging_standby_stops_correct_copies`, `history/rebuilt_hosts_splice_histories`, `standby/promotion_discards_unproven_tail`, `standby/mirror_stops_at_large_batch`, and the three `history/accept_loss_*` that no longer pass `--keep-unproven` |
| Stricter, by new cases only | `test_accepted_orders.py`, `test_numbered_orders.py`, and the `_test.cpp` files of `health`, `archive`, `session_failure`, `latest_config`, `membership`, `backlog_timer`, `history_index` and the archive, consensus, health, mirror and slow-commit scenarios |

Changed after that review, and not reviewed: the two repairs above; `history/offline_backup_of_stale_copies`, which no longer accepts a warning in place of the refusal,
since an offline backup can now warn; and `test_close_dispatches_the_outcomes_of_the_background_thread`, which no longer reads `pending_count` before the close, since that
now runs the callback. `test_pending_count_reaches_zero_after_the_last_callback` checks the count instead.

`standby/accept_loss_before_backfill` kept the memory nodes from the mirror with a wrong port in their file. `promote` now gives them the right one, so a packet filter
blocks the same three processes instead. Its assertions are unchanged. `late_revocation_locks_out_readded_mirror` first waits until `status` shows the outage. Nobody has reviewed these two.
