# Short order timeouts turned one stall into lasting refusals

Found by an independent tester (a model) that checked a record of requests.

## How it showed

2,000 clients offered 100,000 orders/s with a timeout of 50 ms. After an outage of 2 s, 54% of the orders were refused
until the load ended, and others waited up to 6.7 s. A replica spent 91% of its core thread in signature checks.

## Cause

Slow commits raise the submission interval to 100 ms, and orders expired while they waited for it. Each submission then
began with a signed gap entry, whose checks kept the commits slow. [The earlier
fix](bug-mixed-timeouts-collapse-throughput.md) covered only refusals that were already in the queue.

## Fix

An order waits for the interval only half of its timeout. A session also has at most one unacknowledged gap entry, since
a full window refuses orders in the same way. The same run now refuses no order from 2 s after the repair.

## Options and remainders

A bound that runs far ahead would need fewer signatures, but a resumption from it would skip more numbers.

With under 2 cores for all nodes, a quarter to a half of the orders are still refused. Those cores do not carry the load
within 50 ms before the outage either.

## Cost

Clients with timeouts below 200 ms can submit more often than a saturated ingress asks for. Orders after a second
refusal wait for one commit.

## Tests

`SubmissionTest.OrderWaitsForTheIntervalOnlyHalfOfItsTimeout` and
`SubmissionTest.SecondGapEntryWaitsForTheAcknowledgmentOfTheFirst`, which fail without the fix, and
`core/short_timeouts_collapse_many_clients`.
