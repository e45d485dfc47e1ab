# Reads at peak wait for replays after a fault

Found by variants of [C1's workloads](bug-c1-reads-block-the-session.md), and by an independent tester (a model) who recorded the core at peak.

## How it showed

On 24 cores, `leader_pause_with_hot_client` with two lying followers left 42% of its reads unanswered, and one waited 24 s. With three pauses and no liars,
one waited 8.1 s. Orders waited at most 2.8 s. On 14 cores, the tester's reads waited 6.6 to 8.6 s after a partition of 5.5 to 8 s, and 2.3 to 6.7 s
on `4a8d190`. The machine was busy, so that comparison proves no regression. No answer was wrong.

## Cause

From the tester's reading and `history_replays_total`: at peak, a slot leaves the cache within a second. A read that waits longer needs a replay. A replica runs one
at a time, for at most half of the time, and a read behind the sweep needs another. Meanwhile the client's later reads leave the cache too.

## Fix

**Open.** The cache now holds [10 s of the log](apply-path.md), which should cover these waits. That is unproven: on 16 free cores, the test's longest read
took 1.5 s before and 1.6 s after, so it did not show the fault. To try: no pause between replays while lookups are over a second old, and no hold of recent reads behind the probe of a new ingress.

## Tests

`overload/reads_fall_behind_the_cache` is expected to fail. It depends on the machine's spare capacity.
