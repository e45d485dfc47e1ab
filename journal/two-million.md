# 2,000,000 orders a second from 10,000 sessions

**Problem.** After [the ingress shards](ingress-shards.md), `sessions_2m.json` delivered 1,720,000 orders/s with a p99 of 1 s. [The time budget](time-budget.md)
showed why: the followers' core threads had no idle time from 1,300,000 entries a second on, and nothing told the clients. The fast path waits for no follower, so
commits took 1.2 ms while MACs took up to 900. Clients then timed out and moved, which added work.

Runs below are single runs of 6 s in memory on a 32-vCPU AMD EPYC machine with nothing else on it, or, where marked *Xeon*, of 2.5 to 5 s on a slower Intel machine.
Runs with over 1.5% steal are marked. Equal builds differ by a factor of two in p99, so only larger steps are established. Most steps were measured in groups.

## The roofline

An entry costs a replica's core thread about 500 ns when all 32 vCPUs are in use, of which SHA-256 and SipHash are 150. So one thread applies 1,300,000 entries a second at
two thirds of its time, and 2,000,000 never. **2,000,000 orders fit only if they share entries.** A session sends 200 orders a second, so sharing needs waiting:

| Interval between a client's submissions | 0 | 2 ms | 5 ms | 10 ms |
|---|---|---|---|---|
| Entries a second, 1 / (I + e^(-rI) / r) for each client | 2,000,000 | 1,870,000 | 1,460,000 | 940,000 |

With one applying thread, p99 therefore cannot be below 6 to 8 ms on these machines. The target of 1.5 ms needs 330 ns for an entry.

| Way below that | Why it was not built |
|---|---|
| Fork and join on each batch, by partition of the clients | It needs five more polling threads, and six with the subscriber. The run already has 21 cores of work on 29 polling threads |
| A second state machine that supplies the digests as hints | It saves 110 ns on the core thread and costs 200 elsewhere |
| Hashing only the AEAD tag | A lying ingress could alter the ciphertext of an acknowledged order |

On machines of their own, replicas have the cores for the first. It is the next step.

## Changes

| Build | Carried | p50 / p99 in ms | Subscriber's p50 | What limited it |
|---|---|---|---|---|
| `aad0955f` | 1,720,000 | 122 / 977 | 122 | The followers |
| A follower's memory links on an I/O thread; the MACs' delay paces clients; checkpoints half as often; a larger payload cache | 1,980,000 | 53 / 413 | 1,590 | More runnable threads than cores. Merged entries missed the cache's compact form, which took a fifth of a core thread |
| One source of payloads; compact entries up to 1 KiB; 64 KiB applied in each round instead of 1 MiB | 2,000,000 | 9.3 / 178 | 1,150 | Checkpoints, and the first second |
| Checkpoints without copies; pacing by the apply time; shard windows by rate; larger history reads; a bound on the leader's lag | 1,990,000 | 10 / 116 | 26 | The first second: later windows had a p99 of 13 to 64 |
| The same, *Xeon* | 1,960,000 | 58 / 470 | 53 | |
| A client merges while its entry is overdue, *Xeon* | 1,990,000; 1,970,000 | 13 / 176; 24 / 200 | 12; 19 | A standing queue in the leader's shards |
| All clients of a shard get its round as their interval, *Xeon* | 1,990,000; 1,980,000 | 13 / 67; 16 / 91 | 23; 16 | The busiest clients waited up to 508 ms, and 1,200 to 2,000 moved |
| Busy clients may lengthen a round, *Xeon* | 1,990,000 | 12 / 75 | 12 | The first 400 ms. The longest wait was 155 ms, and 196 moved |

[docs/performance.md](../docs/performance.md#many-sessions) has three runs of the result. They alternated with `65a68135`, from before these changes, whose p50 / p99 were 558 / 6,210, 153 / 621 and 279 / 4,730 ms at 9.5, 1.0 and 5.7% steal.
In the one quiet pair of the main job, scaled to 20 s, p99 was 1.46 ms before and 1.61 after, so a small cost is not excluded. The benchmark changed too: it has 8 generator threads instead of 6, which
are saturated at 330,000 orders a second each. At 1,000,000/s, 6 threads instead of 3 alone took p50 from 3.6 to 0.59 ms.

### Pacing

| Signal | Result |
|---|---|
| The bundles' turnaround, as before | It misses the followers |
| The delay of the MACs, in the same integrating controller | It holds the rate, but only with a queue. Each ingress settles at an equal rate of entries, however many clients it has, so clients move to the ingresses with fewer. It stays, for followers that are slower than the ingress |
| **The share of its time that the replica applies the log, proportionally** | It needs no queue, and no message. All replicas apply the same log, so they ask for about the same interval |

An interval travels in acknowledgments, so a backlog delays its own remedy. At the start of the load, 30 MB had queued before the first client slowed down. A client now triples its
interval while its oldest entry is overdue, which bounds its entries in flight by the logarithm of the stall.

A shard asked only clients with a queued entry to wait for its round. With thousands of light clients, each alternated between that and no interval, and the queue settled at 60 to 80 ms instead of 10.
A trace of the controller's state every 20 ms showed this at once; three rounds of reasoning from percentiles had not. The price is that a quiet client's second order can wait for one more round under an overload.

### Checkpoints

Every checkpoint gave a window with a p99 of 8 to 13 ms at 1,000,000/s, against 0.9 otherwise. A profile in steps of 3 ms showed 9 ms of `malloc`, `free` and `malloc_consolidate` within 24 ms on every
replica: the copy-on-write snapshot copied two vectors for each client. It now saves a client's encoding in one buffer. A memory node also cleared and copied the 4 MB state in one step, and now receives it in place.
In a later run, those windows had 1.5 to 4.2 ms.

### Payloads

Each reader took payloads from two nodes, so that every fast quorum includes one. Above 60 MB/s it takes one, and reads the batches that are decided without it. That is about a fifth of them, so 15
transfers of each byte become about 11. Below that rate the second copy is cheaper than the round trip.

A reader that fell out of its cache received the log a third time, and a subscriber that fell back to the history never returned: a busy disk completed one read of 256 KiB in about 2 ms, which is the log's own rate.
A history read now takes three times what the log grew by during the previous one.

## What failed

- **Worker threads for a live subscriber** (`6fc9e96c`, reverted). Its p50 was 730 ms against 26 at 2,000,000/s, and 906 against 107 with the loss of a zone. It was better in two pairs: 4 against 30 at 1,500,000/s, and 23 against 55 on disk.
  The workers start by deriving 10,000 keys, and have no free core here. With free cores it may win.
- **Wrong guess:** that polling threads halve the speed of their sibling threads. Ten hashing threads took 191 to 214 ns for an operation alone, 215 to 219 beside 20 threads that poll, and 205 to 210 if those execute `pause`.
- **Wrong guess:** that the moves of idle sessions cause the spike in the first 100 ms of every load. Clients of a lease now share their proof of the log's time, which removes up to 10,000 moves at a market's open, but `peak` still has 7.7 ms in that window.
  Sharing nearly broke the rotation of the stream key, whose promise rests on the same proof: a client that was cut off would have used another's. A proof now names its key. A review found that it also crossed clients with different cluster files; that is fixed, and has no test.
- **A window for each shard by its own rate** fed itself, and gave one shard twice the other's share in `LyingCrowdScenario`. The shards now divide one window.
- **A follower's clients and memory links on separate threads** exceeded the cores. On one thread they take 87%, which is the next limit after a failover.
