# With f = 0, one slow clock of two memory nodes stops the log's time (open)

Found by an independent tester (a model) of [the lower median](bug-median-of-two-sets-log-time.md).

## How it showed

Of three hosts, one replica and two memory nodes returned, and one of those nodes was 1 hour behind. Orders committed, but their timestamps fell behind by 1 s per second.

## Cause

The lower median of two replies is the slow clock, and it limits the replica's correct one.

## Why it stays open

The replica reads the same clocks as in `replicas/median_of_two_sets_log_time`: its own agrees with one memory node, and the other node is 1 hour behind both.
There the single node is correct, and here it is wrong. No rule over the clocks decides both cases. A lag ends when a peer or a correct node returns,
whereas a lead stays in the log, so the lower clock wins.

The two scripts do differ in the log's last timestamp, which here is later than the slow clock. That is no general distinction: it vanishes when the outage
is longer than the clock's error, and a correct clock is also behind a log that already leads. No fix was attempted.

## Test

`replicas/slow_memory_clock_stops_log_time`, an expected failure.
