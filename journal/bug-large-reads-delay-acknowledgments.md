# Large reads delayed acknowledgments on a slow downlink

Suspected in a review of the code. A client that read 2 MB of its orders through a downlink of 1 Mbit/s waited 4.5, 5.2 and 9.3 s for a new
order in three runs.

## Cause

The client awaited 256 KiB of answers, which take 2 s here. Meanwhile it repeated the queries, also through other replicas, and each
repetition was answered in full. Acknowledgments waited behind those bytes.

## Fix

- `SlotReader`'s window starts at one large answer, grows by up to 5 KiB with each answer, and restarts after a timeout.
- A read is not repeated while its link receives bytes and no answer completes, for up to three timeouts.
- Once the reads have tried w ingresses, they stay for up to three timeouts at one that delivers bytes.

The longest wait in eight runs was then 0.7 to 2.4 s.

## Failed attempts

| Attempt | Longest waits |
|---|---|
| Only halve the window after each slow answer | 5.9 to 19.5 s |
| The first two parts alone | 3.0 to 7.9 s |
| All three, but a full window at the start | 1.2 to 6.7 s |

The first version expected large answers for several round trips, so a slow liar delayed small reads.
`IngressChoiceScenario.LiarsThatAnswerEachStepJustInTimeDoNotExtendTheTimeout` showed that. The first answer now sets the expected size.

## Cost

A client's first read of a slot goes out alone, and the window is full after up to 2 MB of answers. A lying ingress that delays each answer by
just under the timeout can hold the reads of large entries to one per timeout, instead of seven. Shared links do not count received
bytes, so they get only the window; they were not measured.

## Tests

`network/large_reads_delay_acknowledgments` failed in two of three runs before the fix.
`ReadTest.QueryIsNotRepeatedWhileAnAnswerMayBeArriving` also checks that a liar's bytes do not keep a read.

A lead from a tester (a model): if a small first answer opens the window before large ones, an order waited 7.9 s. That was one run, without a control.
