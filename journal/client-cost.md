# The cost of an order in the client, and in the benchmark

## Problem

2,000,000 orders/s from 10,000 evenly busy sessions make nearly every order an entry of its own. One thread with 2,000 clients on shared links,
offered 300,000/s, carried 161,000 and 132,000, with waits of seconds. Its profile had 6.2 µs per order:

| µs | Where |
|---|---|
| 1.3 | Ed25519: each new link of each client verified three key attestations, and slow clients open new links |
| 0.6 | AES-GCM, SHA-256, three SipHash checks and the clocks |
| 0.7 | the generator |
| 3.6 | spread over 60 functions, mostly on their first load. `LinkVerifier::hold_frame` alone took 0.34 µs for one `std::map` lookup |

A client has 6 KB of state in 15 allocations, and 2,000 of them exceed the 2 MiB L2 cache. Each poll visited every part, and each miss cost about 130 ns.

## Roofline

On this machine (a virtual Xeon with shared cores), per entry: SipHash 3 × 57 ns, SHA-256 150 ns, AES-GCM 80 ns for the order and 60 ns for the link,
and one clock reading of 40 ns. That is 0.5 µs. An order touches about 56 cache lines, which take 0.3 µs if their loads overlap, and 7 µs if none does.
So 0.8 µs is the floor without any bookkeeping.

## Options

| Option | Verdict |
|---|---|
| A table of sessions with a separate fast protocol path | Not built. It would repeat the rules for timers, windows and time proofs |
| Inline buffers, so that one range covers a client | Not built. With Poisson arrivals every buffer overflows within a second, and then stays on the heap |
| Keep the logic, skip idle parts, and prefetch over a batch | Chosen |

- **A poll skips** reads, queries and the lease until an event or one of their timers concerns them.
- **`ClientScheduler`** polls the clients of shared links from one queue. It prefetches a client's members four positions ahead, and its buffers two ahead.
  A connection buffers 16 received frames for the same purpose. Lookups in maps and vectors became arrays by replica.
- **Key attestations are shared** by the clients of a pool. A cache of checked signatures alone would miss, because jitter spreads the dials and each gets another
  signature. The price: a new channel on an old connection accepts a replaced key for as long as an old channel would, at most 10 minutes. A new client never does.
- **Entries are encrypted on the stack.** I first used a `thread_local` buffer, which `exit` destroys before a handler that still trades. An existing test caught that.
- **`Client::prefetch_state`** hides the one miss that `submit` cannot hide by itself.

## Saturation

My first version polled every waiting client in each round. At 500,000/s it collapsed to waits of 2.6 s. A round reads 64 KiB and writes 256 KiB per connection,
however long it lasts, so longer rounds lowered the throughput. A round now polls 256 clients. The others keep their orders and merge more into the next entry.

On own links, rounds grow until enough orders share an entry, but the generator had limited a round to 2,048 orders. The limit is now 65,536.
A saturated thread also made its clients find every ingress slow and dial others, so their latency samples now omit two of its rounds.

## Measurements

One thread, 2,000 sessions on shared links, in memory. One run each, on a machine whose other work was mostly paused. The first step's parts were not timed singly.

| Version | Offered | Carried | p50, p99 (ms) |
|---|---|---|---|
| Before | 300,000 | 161,000 | 2,089, 3,439 |
| Skipping, prefetching, shared attestations | 300,000 | 300,000 | 0.72, 37 |
| And the generator's own prefetching | 300,000 | 300,000 | 0.22, 1.3 |
| The same | 500,000 | 484,000 | 340, 2,030 |
| And 256 polls per round | 500,000 | 500,000 | 3.7, 7.5 |

In the last row the thread is saturated at 2.0 µs per order, of which the generator takes 0.35. About a quarter of the orders share an entry, so an entry costs the
library about 2 µs. **The aim of 1.5 µs is missed.** What remains above the roofline: 0.3 µs of prefetches that wait for fill buffers, 0.16 µs of clocks, and 1 µs
spread over 40 functions. Three later changes have no measurement of their own: `Client::prefetch_state`, one reading of the uptime per batch of frames, and
overlapped channel lookups. Each removed a load or a call that a profile had shown at 40 to 150 ns. Prefetching into L2 only was tried, but the machine was too loaded to tell.

## Failover

`zone_loss_2m` at half its rate, with six threads, in one run: the longest wait was 133 ms, and the p99 of later 100 ms intervals was 1 to 16 ms. A client spends about
15 µs on its move and signs nothing. At the full rate the leader was already saturated before the fault, so that run shows nothing about the failover.

After a move, a client needs the attestations of its old entries before it sends a new one. That query cannot travel with the move, since only the move's sequence number fences the entries.

## Own links

An entry costs about 9 µs, 58% of it in the kernel's UDP path. One thread with 250 clients carried 150,000/s with a p99 of 4.5 ms on a loaded machine. One socket for all clients of
a thread, with segmentation offload, could cut the kernel's part, and was not built. While the cluster itself is overloaded, clients on own links still dial other replicas to compare them,
which kept each dialing thread 23% busy.

## At full scale

One run each at `052319ad`, in memory, on an otherwise idle 32-core AMD machine. Its hypervisor took 7 to 25% of the CPU time, so the figures show only how the
system degrades. No target was met, and the choice between six and eight generator threads remains open.

| Load | Carried | p50, p99 (ms) | Steal |
|---|---|---|---|
| One thread, 2,000 shared sessions, 300,000/s | 297,000 | 7.8, 55 | 10% |
| The same, 500,000/s | 498,000 | 14, 96 | 7% |
| `sessions_2m`, six threads * | 1,355,000 | 675, 4,664 | 24% |
| `sessions_2m`, eight threads * | 1,372,000 | 906, 4,865 | 20% |
| The same at 6,000,000/s * | 1,679,000 | 2,449, 5,704 | 23% |
| `zone_loss_2m` * | 1,484,000 | 1,644, 6,912 | 21% |
| 10,000 own links, 2,000,000/s * | 1,093,000 | 1,116, 3,943 | 17% |
| 2,000 own links, 1,200,000/s, `ingress_max_rate` 500,000 | 1,021,000 | 117, 2,533 | 25% |
| The same with 750,000 | 1,092,000 | 48, 1,468 | 16% |
| The same with 1,000,000 | 1,032,000 | 88, 1,980 | 21% |
| 16 clients, 5,000,000/s | 1,569,000 | 2,986, 6,843 | 18% |

Each run with a star reported one violation. All five had waits of over 5 s, so it is probably P5, but my script did not print the promise.

## The benchmark

- **The schedule.** Each thread drew the orders of all threads and kept its own: 0.39 µs per own order with six threads. Each client is now a Poisson process
  of its own, at 0.09 µs. The distribution is the same, but a seed gives other arrivals than before.
- **The checker** runs in up to four partitions by client, beside a thread for the statistics. Every planted violation is also checked with two partitions.
- **Memory.** A waiting order takes 8 bytes instead of 32. Beyond 33 million on a thread, orders stay in the schedule, which blocks quiet clients behind busy ones.
