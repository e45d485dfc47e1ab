# Intermittent test failures

A full run failed on a second machine in one test that had always passed here, and two other tests had each failed once. Each cause was
reproduced before its fix. Then all tests on real processes were repeated, 10 to 13 at once, on 32 cores that compilers kept at a load average of 50 to 220.

## Causes

| Test | Cause | Evidence | Fix |
|---|---|---|---|
| `library/expired_lease_fails_pending_reads` | The test asserted a race. The client confirms the expiry with a query, and the read's queries run beside it. A read that wins is correct | With 100 expired clients on one cluster, the read won 44 times. Every client closed afterwards | The read waits for an order, which only the close resolves: 0 of 100. A unit test has both orders of the replies |
| `HealthTest.RollingRestartCountsAsTransfers` | Two races. The leader and f followers end a term, so another follower can see the term first, and correctly counts `joined`. A follower that saw the leader's exit first had forgotten the resignation, and counted `disconnected`, which is a bug | Both repeat in the simulator with held frames. Neither showed in 42 restarts of real processes, so which one caused the failure is unknown | The election remembers the resignation. The test requires of all four followers `transfer` or `joined`, and `transfer` of at least f |
| `restore/backup_with_stale_node` | A new epoch adds a checkpoint. That adds up to 0.6 MB to a history of 7.0 to 8.0 MB under a limit of 8 MB, and can expire an interval after the test has read `first_slot` | With the leader paused for 0.5 s at that point, `inspect` lacked one interval in 7 of 26 runs, and `first_slot` had advanced by exactly that. Without the pause, in 0 of 4 | The test raises the limit first, and requires every slot again |
| `archive/s3_server_faults` | SeaweedFS connects its parts through fixed socket names in `/tmp`, so two concurrent runs joined each other's servers | Found by an independent tester (a model), whose run had overlapped | Each server has its own `/tmp`; three concurrent runs pass |
| 13 of 129 cluster tests under TSan, at a load average of 180 to 220 | `status` and `admin` wait 1 s for the nodes, and spent it on their own handshakes | `status` needs 0.17 s of CPU under TSan, and took 1.3 to 1.6 s | The timeout excludes the command's own stalls |

The repair of `restore/interrupted_backup_and_restore` at first compared all segments' names, as its review had prescribed, and failed 1 of 4 runs. The store allocates the next segment in the
background, and 2 of 733 restores exited without it. The test now ignores empty segments.

The wrong guess was that SeaweedFS does not survive its restart: its log showed duplicate volumes and an empty listing. Replacing the restart by a fault of the proxy would have
passed, and removed a real check.

A follower could also count the cause late, once the resignation or the old leader's candidacy arrives. That would delay every count for a label, and was not built.
Waiting longer for a majority would also have cured `status`, but slows it in every real outage.

## Pauses as an amplifier

A later full run failed in another test that had always passed. Plain repetition had missed it, so the tests of the library, the gateway,
the replicas and the commands ran while random processes of each test, the script included, were stopped with SIGSTOP.

| Pauses | Runs | Failures |
|---|---|---|
| 20 to 300 ms, about 3 a second | 247 | 1 |
| 200 to 1,200 ms, about every 2 s | 241 | 2 |
| 20 to 400 ms, about 2 a second, on controls | 215 | 1 |
| 3 to 60 ms, about 15 a second | 242 | 2 |
| 5 to 300 ms, 2 to 5 a second, after the fixes below | 543 | 0 |

| Test | Cause | Fix |
|---|---|---|
| `library/skewed_replicas_refuse_newest_client` | [A bug](bug-skewed-replicas-refuse-newest-client.md): a lagging replica understated the age of a session. The first guess, a stall between a replica's clock reading and its use, was wrong | The highest age counts too |
| `replicas/stopped_twin_resigns_survivor`, `replicas/fast_path_starves_third_replica` | They required a certain leader seconds after a transfer, and a stall of 20 to 100 ms correctly replaces it. Reading found four more such tests | Those that judge the leader have timeouts of 2 s. The others transfer the leadership directly before their fault |
| `replicas/new_clients_depose_majority_leader` | Five of its six leader changes followed a timeout of a connected replica | It does not count those. Under 5 pauses a second it then counted 0 to 4 changes, with a limit of 4 |
| `admin/retention_rule_lost_on_majority` | One of the three running memory nodes was paused for about as long as `admin` waits, which is 1 s | None |
| `gateway/slow_proxy_repeats_orders` | An order got no answer for 60 s, which looked like a lost acknowledgment; 6,410 further logins all got theirs. The test's member closed its socket while its thread was about to read it. The next member got the same descriptor number, and the old thread read its answer: 173 of 6,593 times against a stub under pauses | The close waits for the read: 0 of 4,468 |
| `replicas/fast_path_starves_third_replica`, after its repair | With four memory nodes and 15 pauses a second, the log stayed on the backup path for 30 s, so the set-up failed | None |
| None seen; found by reading | SIGSTOP reaches one thread, and the others run until that one is scheduled. Tests sent their next packet at once | The harness waits until the process has stopped |

The thinnest margin seen is that of `replicas/slow_leader_copies_tail`, whose limit is 5 s. It waited up to 3.5 s in 60 runs without pauses, and up to 4.5 s
in 20 with them. The run of 3.5 s had 252 batches in its tail instead of 810, and a slow leader may take 4.6 s for a tail that it can finish.

## The first full runs of release 0.5.0

| Test | Cause | Fix |
|---|---|---|
| Control of `archive/archive_replay_slower_than_log` | Its set-up waited for a mirror to remove a slot, after one burst of orders. On loaded cores one of the mirror's intervals spanned the burst, so nothing more could go: 5 of 46 runs. Two guesses at the nodes' `can_retain_more` were wrong, and their changes were dropped | The set-up commits further orders until the slot is gone. In 3 of 30 runs that was needed, and the mirror's start then jumped across the whole burst. `archive/store_outage_ends_subscriber` had the same wait |
| `gateway/rejected_login_ends_live_connection` | The ceiling of this known issue allowed one close, but the rejected login's own session closes too, and the read raced with that | The ceiling names the allowed causes |
| `restore/slow_backup_keeps_suffix` | Unknown. Once, `backup` ended with a nonzero status and no message, and the kernel logged no fault | None. The test now prints the status |

Nobody has reviewed the first two changes.

## Failures that were left

These are starvation beyond what the schedule allows: the tests then had about an eighth of the machine.

| Test | Load average | Result |
|---|---|---|
| `core/resumption_slow_after_rolling_restart` | 119 | 281 of 500 resumptions within its ceiling of 45 s. Its replays need CPU only |
| Control of `replicas/separated_replicas_depose_each_other` | 190 | An order waited 6.7 s |
| `LyingLeaderTest.IsDeposed/favor` under TSan | 217 | Commits took 500 ms, which hides a delay of 240 ms |
| `WorkloadsTest.BackupAtPeak*` under TSan | 214 | 58% of the acknowledged orders took the fast path |

## Repetitions without a failure

Two further rounds of the 353 regression tests passed, as did one round of all unit and cluster tests under each sanitizer and the fuzzers with seeds 2 to 4.
The `load` stage was not repeated. The property tests passed with seeds 1 to 300. All 306 controls of fixed bugs outside the `load` stage passed once, so no value of `CONTROL_SHARD` is known to fail.
