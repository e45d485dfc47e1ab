# Ingress shards

**Problem.** With 10,000 evenly busy sessions nearly every order is its own entry, and the leader's core thread spent 2.6 µs on
each. It was 78% busy at 300,000 entries a second. 2,000,000 leave it 0.5 µs. About 0.9 µs was the application of the log, which
every replica needs ([apply-path.md](apply-path.md)). The rest was the ingress: two hash lookups and a queue for each submission, a ring
entry and four MACs for each acknowledgment, and a copy of both frames to or from an I/O thread.

## What a shard owns

| Option | For | Against | |
|---|---|---|---|
| All of the ingress, with a copy of each client's state | The core never sees a client | A shared link puts thousands of clients on one thread, and a client's links can be on several. The limit on links, queries, renewals and revocation would each need a second view of the state | Rejected on paper |
| Shards by client, with the I/O threads in front | One owner for each client | A second change of threads for each frame, in both directions | Rejected on paper |
| **Only the entries and acknowledgments of a bound session** | A session submits on the link of its move, so that link's thread is its natural owner. A shard needs no hash lookup: the entry names the client, and the binding must name the link | Moves and reads stay on the core | **Built** |

A shard is a filter. It passes on every frame that it does not recognize, so the core's handling of moves, queries and malformed frames did not
change. It also passes on resent entries, after handling them, because the core measures from them how long a client has waited.
A shard is not an `Endpoint`: that interface has a dozen calls for dialling and identity, which would all be stubs.

The core does no work for a single MAC. Entries of one shard are adjacent in a bundle, so a follower's run of MACs is cut into a few slices.
One bundle per shard would have needed no cutting, but six times as many bundles exceed a follower's share of the leader's pipeline on disk.

## The window between a shard and the core

The core used to take entries from the fair queues at the moment of bundling. A shard has to send them before that, and what waits in the core
is a FIFO in front of a quiet client.

| Rule | Result in the simulator, with two shards |
|---|---|
| 48 KiB for each shard, returned when it is bundled | A rare client behind 20 backlogged ones waited 212 ms, against a limit of 200. One client got over 1.5 fair shares |
| **Returned only while another bundle may follow, and shared by the shards that are blocked** | Both tests pass |

Shards with a backlog get equal cost, as ingresses do. I considered weights by sessions, and by backlogged clients. With either, a lone client
in its shard can wait for 48 KiB at a two-thousandth of the rate, so they trade a bounded wait for an exact share. The price of equal shares is
that a client which floods an otherwise quiet thread takes up to that thread's share of a saturated leader.

## Gain

`sessions_2m` for 3 s at 1,000,000 orders/s, memory durability, on an idle 32-vCPU AMD EPYC machine, alternately. `4b420912` also has a faster
subscriber, faster shared-link clients and the reuse of buffers below, so this is not the gain of the shards alone.

| p50 / p99 in ms (steal) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `256e29fa` | 650 / 2,265 (0.9%) | 415 / 2,332 (0.4%) | 219 / 1,745 (0.04%) |
| `4b420912` | 9.9 / 44 (5.9%) | 7.7 / 36 (2.7%) | 1.7 / 24 (0.01%) |

In run 3, the p99 of the sampled 100 ms windows was 50 ms at the start, while the heap was still being made resident, and 2.3 to 5.3 ms afterwards. `peak` had
0.26 / 1.0 before and 0.23 / 0.80 after in the one quiet pair. Neither commit carried 2,000,000 a second: p99 was over 1 s.

## Where the leader's core thread then spent its time

One profile at 1,150,000 entries a second on a 32-vCPU Intel Xeon machine. The thread was about 70% busy, which is 600 ns for an entry.

| Work | ns per entry | Change |
|---|---|---|
| Copying and clearing bytes | 170 | Output buffers are not cleared. The I/O threads copy a large write from the log's own buffer |
| The session digest | 155 | None: two blocks of SHA-256 |
| This replica's MAC | 52 | The shard computes it, while it waits for the followers' |
| `malloc` | 45 | A channel freed each buffer that was eight times its last batch, and batches alternate between 100 bytes and a whole write. The capacity now follows a decaying maximum |
| The cache of entries | 39 | |
| `StallDetector` | 30 | A bit set filters all but a client's first order in each 100 ms |
| Passing entries to the shards | 35 | |

These changes were judged by profiles, and were not timed one by one on an idle machine.

**A mistake of mine:** the new buffer grew with `std::ranges::copy`, which GCC 12 compiles to a loop over bytes when the source is `const`. Under a
backlog, two writes of 256 KiB exceeded what a channel retains, so it grew in every round, and that loop took 19% of the thread.

**Wrong guess:** that the window of 256 KiB limited the rate in memory, since batches took 2.3 ms and carried 110 MB/s. The profile showed the core
thread without any idle time. On disk the window is the limit, at 125 to 165 MB/s. So the leader's own window now also holds what the log decides in
3 ms, which is the delay that followers allow anyway. A window sized by the leader's round trip would have fed itself.

`SaturatedDisksDoNotEnlargeTheBundleWindows` then failed: a quiet client's median wait was 860 ms against a limit of 500. **Wrong guess:** that the new
rule caused it, because a saturated disk decides all windows at once. Averaging the rate over 50 ms instead of 3 changed nothing, and a build without the rule
failed equally, while one shard instead of two gave 286 ms. The test had passed by chance: the followers' windows [feed themselves](bug-e17-slow-disks.md) whenever a
measurement of the round trip completes. A window now covers at most 250 ms, and a bundle that took longer counts in proportion. The leader's average stays at 50 ms.
