# With f = 0, a peer's statement in the log raised the clock limit

Found by an independent tester (a model) of the clock fixes.

## How it showed

A replica with a fast clock ran without peers. While it was paused, a peer started, committed and crashed. The log was then dated ahead by the first
replica's uptime, 20 s.

## Cause

A statement in the log is only known to be signed after the replica's start, so its bound is too high by up to the uptime. It also replaced the memory sample.

## Fix

`ClockLimiter` keeps such samples apart from those that came over a link, and caps them with the memory sample. The replica reads the memory nodes' clocks
as long as it has one. A bound from a recent barrier was rejected, because a pause makes any barrier old.

## Cost

A replica that knows a peer only from the log pings the memory nodes every 500 ms. If it has had no link to a correct peer, its log stays behind while
their median is.

## Test

`replicas/late_peer_lifts_clock_limit`.
