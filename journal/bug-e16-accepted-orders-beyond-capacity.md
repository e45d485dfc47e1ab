# E16: accepted orders wait over 5 s beyond capacity (open)

Found by benchmark runs ([saturated-leader.md](saturated-leader.md#open)).

## How it showed

At `b1a8ac1` on 8 cores, `large_orders` at 60,000 orders/s for 4 s was served at 12,500 a second. An accepted order of the busiest
client waited 16.1 s. All orders were acknowledged, with no leader change and no gap over 0.2 s.

The test limits loopback to 1 Gbit/s instead, and offers 5,000 orders. The longest wait is 9.6 s at `b1a8ac1` and at `b56960b`,
and under 0.1 s with 200 orders. The backlog after a partition of 60 s was not tried.

## Cause

Inferred: a client's window does not depend on the rate at which it is served. The busiest client accepts more than its fair share
carries in 5 s, and its orders wait behind each other.

## Fix

None attempted. The library would have to apply back-pressure by its confirmed rate.

The fixes of C1 and C12 do not end it: at `5a6e8c7`, on a busy machine, the test's longest wait was 11.7 s.

## Tests

`overload/accepted_large_orders_wait`, expected to fail.
