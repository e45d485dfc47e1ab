# With f = 0, one slow clock of two memory nodes stops the log's time (a limit)

Found by an independent tester (a model) of [the lower median](bug-median-of-two-sets-log-time.md).

## How it showed

Of three hosts, one replica and two memory nodes returned, and one of those nodes was 1 hour behind. Orders committed, but their timestamps fell behind by 1 s per second.

## Cause

The lower median of two replies is the slow clock, and it limits the replica's correct one.

## Why no fix exists

Take a replica R and memory nodes M0 and M1. All other nodes are down. The log's last timestamp is T, and E is 1 hour.

| | Real time at the restart | Clocks of R and M0 | Clock of M1 | Correct timestamp |
|---|---|---|---|---|
| Execution A | T + 2E | T + 2E, correct | T + E, behind | T + 2E |
| Execution B | T + E | T + 2E, ahead, because R and M0 share a host | T + E, correct | T + E |

In each, one host of three has a wrong clock, which went wrong during the outage. The disks are equal, because both executions stop at T, and a process that was down cannot measure for how long.
Every clock that R, M0 or M1 reads afterwards is equal too, and so is every message. A client's clock is no evidence, since a client may lie; give it the same reading in both. So no process can tell A from B,
and any rule assigns both the same timestamp. That is at least E / 2 off in one of them. Refusing to commit would break the promise that one replica and a memory majority trade.

## The safer error

A lag ends when a correct node returns. A lead stays in the log, because timestamps never fall, and it makes the age rule of retention act early. So the lower clock wins.
B is `replicas/median_of_two_sets_log_time`.

A wrong guess: the two scripts differ in the log's last timestamp, which in the script of A is later than the slow clock. That is no general distinction. The table's outage is longer than the clock's error,
and a correct clock is also behind a log that already leads.

## Test

`replicas/slow_memory_clock_stops_log_time` checks the limit as [the manual](../docs/guides/deployment.md#clocks-without-tolerated-liars) states it: orders commit, no timestamp leads or falls, and the lag ends when the third memory node returns.
