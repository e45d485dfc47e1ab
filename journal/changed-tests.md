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
