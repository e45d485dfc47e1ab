# A seeded test of operator workflows

## The problem

Independent testers found 33 ways in which the recovery tools of release 0.4.0 lose confirmed history. Most needed a combination, such as a promotion while
an archive is unmounted, and then retention. One script for each guards only those combinations. `tests/regression/workflows` draws them instead.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where it runs | Real processes, on sites of 3 + 3 nodes with checkpoints every 64 KiB | The simulator has neither the commands' flags and messages, nor mounts. Not built there. |
| Which loss is allowed | After a disaster, the test reads the survivors: `inspect`, each mirror's checkpoints, `export` of the archive. The report must keep all that they hold. | A model of what each source should hold depends on the timing. Letting the mirrors catch up first, as a tester's driver did, hides every bug with a lagging source. |
| Which expiry is allowed | An upper bound from the orders and the seconds since. What the nodes lack must be in the archive, without any tolerance. | The nodes' own first slot is the value under test. |
| The operator | It repairs or gives up only what a refusal names. After the same refusal twice, it repairs everything. | Fixed flags would give up sources that still exist. |
| The mutants | A separate command; a full run checks only their substitutions | The stage `mutants` runs under `SCHED_IDLE`, where real processes miss their timeouts, and several catches depend on timing. |

## Wrong guesses

- The first bound of retention assumed 2,600 bytes for an order of 2,000, and 15 kB/s of heartbeats. It reported a false loss. Measured: about 3,700 bytes for an order
  in its own batch, and 22 kB/s. The bound is now 4,500 bytes and 50 kB/s, so with a rule it protects only the newest few hundred orders on the nodes.
- With independent faults, one running mirror nearly always held the newest orders. Now all mirrors are silent in 40% of the disasters.
- Consumers that connect after a disaster are not counted by a mirror, so the first version of that fault did nothing, and its mutant survived. They now connect before a planned promotion.
- A late repetition of `promote` was at first allowed to fail, and its mutant survived. The repetition of the latest promotion must now succeed.

## Finds

- A mirror served the archive of another history if that ended before the mirror's own start. The new check of the junction skipped that case.
  It is [fixed](bug-mirror-serves-foreign-archive.md). Seed 89 failed before the fix, and passes with it.
- After `restore --from` of all nodes, `accept-loss` printed "The history lacks slots 620 to 796", although the archive held them. The test accepts such a range below a `--from`,
  and requires its orders in the archive. Whether the wording has changed since was not checked.
- `set-retention` prints "removes slots 1 to 1614 now" while an archive's hold keeps them. The test does not check that line.

## Release 0.4.0

| Seed | Result, in one run each |
|---|---|
| 3 | After a planned promotion, slots 101 to 641 expired and are not archived |
| 11 | `accept-loss` gives up slots 2001 to 2156, which a surviving source holds |
| 89, 321 | Consumers lock `promote` out of the standby's mirror |
| 2964 | After a planned promotion, slots 101 to 631 expired and are not archived |
| 9, 14 | Pass |

## Mutants

`run_workflow_mutants.py` caught 13 of 13 in its one full run. The seeds were chosen for that, from their steps; 89, 321 and 2964 come from a search for a combination of draws.
Each mutant ran only on the seeds below, so this is no full matrix.

| Rule | Mutant | Caught by seed | Survived |
|---|---|---|---|
| 1. Unknown is not empty | `silent_source_counts_as_empty` | 11 | |
| 2. One planner | `promotion_reads_only_standby` | 14 | |
| | `dropped_orders_not_saved` | 9 | |
| 3. Expired, lost and absent differ | `archive_gap_counts_as_accepted` | 9 | |
| 4. Deletion needs evidence | `nodes_ignore_holds`, `empty_location_continues_archive` | 3 | |
| 5. Settings travel with the generation | `generation_drops_holds` | 2964, 1949 | 12 |
| | `promotion_drops_retention_rule` | 3 | |
| 6. A restore ends where it says | `requested_end_ignored` | 321, 2 | |
| 7. Irreversible steps | `promotion_ends_before_seal` | 3 | |
| | `repetition_promotes_again` | 321 | 1 and 12, before the change above |
| 8. Readers check what they join | `junction_not_checked` | 89 | |
| 9. No shared limits | `operator_shares_consumer_limit` | 321 | 1 before the change above, and 89 when only 792 consumers had connected |

A mutant removes one clause of its rule. No mutant or step covers these clauses: the access list, the standby's numbered contacts, the release of a hold, two archives, a mirror's own limit,
upstream mirrors, the gateway's index, S3, the permits of archive reads, and a standby that lacks retained history. The check of the site fence has no mutant.
Two commands overlap only in one directory, where its lock orders them. The test does not check that a refusal changes nothing.

## Time and steadiness

The seven seeds took 19 to 66 s each, and 148 s two at a time, at a load average above 100 on 32 cores. Each passed once under injected pauses.
29 other seeds (up to 24, and 31 to 39) ran on the fixed code or its drafts, with no violation other than those above.
