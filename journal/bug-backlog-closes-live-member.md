# An outage closed a live member, and a hung one traded for 30 s

Found by an independent tester, which is a model. An outage closed live members with 8,000 and 76,000 waiting orders as `heartbeat_timeout`. A hung member with a timeout of 3 s committed 3,018 more orders.

**Cause.** The gateway stopped reading at the library's back-pressure, and its timer for hidden heartbeats ran although nothing could commit.

**Fix and cost.** See [the decision](gateway-read-ahead.md).

**Tests.** `gateway/small_backlog_closes_live_member`, `gateway/outage_backlog_closes_live_member` and `gateway/backlog_delays_close_of_hung_member`. Their backlogs now fit
the read-ahead, so `gateway/backlog_beyond_read_ahead` and `BacklogTimerTest` cover the timer.
