# An audit of the real-process tests

Two full runs had each failed in one intermittent test. This audit covered the standby, upgrade, archive, restore, storage, network and overload tests, the `cluster` tests,
the documented commands and the `load` stage. [The earlier hunt](ci-intermittent-failures.md) used plain repetition. All runs here shared 32 cores with compilers, at a load average of 50 to 190.

## Methods

A wrapper paused threads or processes of one test through `ptrace`, which leaves the test's own SIGSTOP intact.

| Method | Runs | Failures |
|---|---|---|
| Plain repetition of the standby and upgrade tests | 83 | 0 |
| Random pauses of 1 to 800 ms: regression tests | 161 | 1 |
| The same: `cluster` tests of the release build, and under TSan | 445, 86 | 1, 0 |
| Random pauses of 20 to 300 ms: documented commands | 90 | 0 |
| Directed pauses: one memory node during `submit` | 109 | 1 |
| The leader during a command | 109 | 1 |
| The test's script | 109 | 0 |
| Each server at its start | 112 | 0 |
| A mix of the directed pauses: `cluster` and network tests | 290 | 0 |
| Printing each time limit's margin, and repeating the thinnest without pauses | 220 | 6 |

The wrong guess was that pauses would find most failures. The two frequent ones needed no pause: their measured waits varied by themselves, and both were bugs of the client library.
A test that passes with 3.9 s of 5 s in one run and 2.5 s in the next deserves 30 more runs.

## Causes

| Test | Cause | Fix |
|---|---|---|
| `network/many_readers_fill_downlink`, 4 of 40 | The client's windows overflowed the link's queue | [A shorter queue](bug-shared-downlink-collapse.md#a-shorter-queue-on-near-links) |
| `network/silent_standby_holds_raised_timeout`, 1 of 9 | A client never renewed its early moves | [They are renewed when it is idle](bug-silent-standby-holds-raised-timeout.md#a-second-cause) |
| `replicas/round_trip_protects_slow_leader`, 1 of 53 | The liar stayed for 8.9 s while writes of the memory nodes took up to 563 ms, which correctly excuses a leader. The shared disk is the likely cause | Memory durability: 1.4 to 2.6 s in 21 runs, against 1.4 to 3.9 s in the other runs on disk |
| `restore/full_survivors_hide_restored_history` | `transfer-leadership` waited for a hung leader's status. A timeout started the requested term meanwhile, the replicas refused it, and the command exited with 1 | The command judges the resulting leader. `AdminTest.TransferSucceedsIfATimeoutStartsItsTermFirst` failed before |
| `restore/verify_misses_recent_damage` | Any leader change writes a checkpoint, which the set-up excludes | Timeouts of 2 s, and a wait for the fast path |
| `restore/damaged_survivor_hangs_subscriber` | The lagging survivor held its history in copy files, and the test damages a segment | Two other nodes are erased first, so each commit needs the survivor |

Reading found the same assumptions elsewhere, without a failure:

| Assumption | Tests | Now |
|---|---|---|
| A given node holds every acknowledged order, at once or after a sleep | Thirteen restore and storage tests | They wait until `verify` shows the slot on that node, or make each commit need it |
| The script acts before a copy ends | `restore/restore_accepts_partial_backup`, `restore/backup_fails_on_node_restart`, `storage/survivor_restart_hides_kept_history` | The backup stops itself at a system call. The mirror, which reached 22 of the allowed 60 MB in one of three runs, has a bandwidth limit |
| The machine never stalls for 0.3 s in 14 s | `core/short_timeouts_collapse_many_clients` | Its limit of 2% refused orders omits the worst two of 13 seconds. That is weaker. The bug refused 54% throughout, and four cores refuse at least 41% in every second |

## Margins

| Test | Measured | Limit |
|---|---|---|
| `replicas/opening_budget_deposes_correct_leaders` | 2.2 to 4.1 s, of which the copy takes up to 3.2 s. It now runs alone, since its neighbours write to the same disk | 5 s |
| `network/order_burst_collapses_on_member_link` | 2.5 to 3.5 s, of which the transfer takes 2 s | 5 s |
| Controls of `network/many_resumptions_*` | 2.3 to 3.5 s. They need CPU, and moved to the `load` stage | 5 s |
| `overload/loss_delays_orders` | 0.9 to 2.5 s | 5 s |
| `network/silent_name_delays_status` | 1.1 to 1.2 s | 3 s |
| `core/old_slot_reads_wait` | 19 s, in one run | a ceiling of 35 s |
| `overload/accepted_large_orders_wait` | 7.2 s, in one run | a ceiling of 14 s |
| `overload/slow_disks_starve_clients` | 10.4 s, in one run | a ceiling of 20 s |
| `overload/outage_on_small_machines` | 13.1 and 18.5 s. It now runs alone, since other tests share its two cores | a ceiling of 30 s |
| Control of `overload/slow_disks_starve_clients` | 2.3 s in one run, without any fault. It now runs alone; neither change was measured | 5 s |
| `overload/cubic_stalls_under_loss` | 0.5 to 1.9 s, and twice about 3 s, in over 30 runs | 5 s |
| `GhostWritesTest.*` | The leader sends its 50,000 writes in 0.2 s | 2 s, when it closes the silent link |

`GhostWritesTest` failed once, with some of its threads paused for about half of that time, and is unchanged. `standby/unplanned_promotion_names_loss` did not fail again. Its symptom matches
a bug that was fixed after its one failure: a mirror never answered a memory node that had dialled before the mirror followed the promotion.

No other failure came from the concurrent tests, so the schedule is otherwise unchanged.
