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

## Failed attempt

[Back-pressure by the age of the oldest order](bug-long-outage-backlog-waits.md) comes too late for a burst of 1 s. In one run each, the longest wait was
7.5 s with an age of 5 s, and 5.8 s with 100 ms; two runs without it gave 7.0 and 7.9 s. A short age would also refuse orders in every leader change.

A program may submit 16 MiB before its first poll, when the library knows no rate. Refusing those orders breaks such programs, and serving them first
breaks the fair shares.

The fixes of C1 and C12 do not end it: at `5a6e8c7`, on a busy machine, the test's longest wait was 11.7 s.

## Cost

None, since the attempt was not kept.

## Tests

`overload/accepted_large_orders_wait`, expected to fail.
