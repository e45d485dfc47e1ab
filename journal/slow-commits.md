# Naming what a slow commit waited for

## Problem

Only a paused leader showed in the metrics, as a leader change. Three paused memory nodes or followers gave one wide bucket of
`commit_latency` or nothing at all, because a wait for MACs comes after the decision. The buckets ended at 0.5, 1, 2 and 5 ms,
so a p99 near 1 ms was known to a factor of two.

## Design

A replica samples its oldest wait: an own bundle without a decision, an own entry without a quorum of MACs, or a heartbeat that is due.
From 20 ms on it adds the elapsed time to the nodes that are behind. The log line names the largest sum when the wait ends.

The tracer has no timer. A timer would wake idle replicas, and change the schedule of every simulation. It is not needed either:
the state changes only in a round, so a sample *before* a round's first event sees what held for the whole silence. A process that
was itself paused recognizes that by its missed deadline.

| Question | Choice | Rejected |
|---|---|---|
| Which commit does a rate-limited line describe? | The slowest since the last line | The first: a 25 ms hiccup would hide the 300 ms stall that follows it |
| Which entries does the acknowledgment histogram time? | One in 16, chosen by client and sequence number | One per session at a time: a stall would count once per session, however many entries it delayed |
| How does a histogram get a `peer` label? | On its sum, the last sample of its run | A second label in `MetricSample`: a change of the wire format for one metric |

## Cost

`perf record` of the leader for 3 s of `peak` in memory, at 10 kHz, one run of each. About 900,000 entries and 30,000 to 35,000 batches pass in that time.

| Version | Samples in the tracer's functions | Samples in `ReplicaCore::poll` | Core thread |
|---|---|---|---|
| Classify after every round, and time every batch for every peer | 546 | 61 | 1.8%, 60 ns per entry |
| Classify every 5 ms before a round, and time one batch in 5 ms | 28 | 97, with the inlined checks | about 0.2%, 7 ns per entry |

My guess for the first version was 0.2%. It assumed a few rounds per batch and warm caches, but the leader runs a round for each shard's frame.
The shards spend another 4 ns per entry in `record_sample` (41 samples). The timer's inlined part did not show: `send_if_complete` and `handle_submission` had
1,237 samples in the first run and 1,148 in the second, and I have no run without it.

In the second run the histogram's p99 was 0.9 to 1.0 ms, and the benchmark's 1.35 ms. In the first, 0.8 ms and 1.04 ms. The benchmark also counts the
client's threads and the sockets.

## What went wrong

On real processes, one follower named only two of three paused memory nodes. The third had stored the blocked write just before its signal arrived.
The tracer now also names the nodes that lack any write of at least 5 ms ago.

When the leader timeout of a dense stream fell to 20 ms, the followers replaced a paused leader before its heartbeat was 20 ms overdue, and logged nothing.
A term change now counts the whole silence against the old leader.

In one of about 25 runs on real processes, the followers then blamed a paused leader for no time at all. I had no log of that run. One cause reproduces in
the simulator: a leader that stops between the sends of one write leaves the other nodes behind, and they got the blame. Followers time out only while
a memory majority answers them, so a term change during that wait now moves it to the leader.

A change of the simulator's schedule then moved the third memory node's pause between its fence and its sync, in the abort that the first two had caused. No write was
outstanding, so all five replicas named the leader. Nodes that are not fenced, or have an unanswered sync, now get the blame if the others are no majority.

## Limits

- A follower cannot tell a silent leader from five silent memory nodes, and names the leader. The leader's own line names the nodes.
- An idle follower's next deadline can be 50 ms away. After a shorter pause of its own, it names the leader.
- Entries that wait for a bundle are in the acknowledgment histogram, but cause no line.
