# The ingresses on separate machines

## Problem

[The ingress design](ingress.md) had run only on one machine. Its first run on 14 was worse than 0.1.0: a p99 of 0.4 to
4.8 s at `peak`, against 0.26 to 0.56 s. There were three causes, and each added packets when packets were scarce.

## Method

Five replicas and four load machines had 8 cores each, and five memory nodes had 4. The network is a user-space tunnel
with a round trip of 2 ms or more, and an MTU of 60,000 unless stated. Steal was 0 to 23% per machine. Every run began
with a new cluster, with disk durability. Each load machine ran

```console
$ fenceline-bench --cluster DIR --workload FILE --threads 2 --shard-count 4 --shard-index I
```

A row is one run, and a range covers the load machines. Times are in ms from the scheduled send. A dagger marks a run
in which one load machine had not finished its final checks when the run's time was over, so it has three reports.
Packets are those that the busiest replica received per second. Replicas started up to 1 s apart, and most clusters
passed one or two terms in that second; leader changes are counted after it.

## The submission interval

A fixed `ingress_max_rate` cannot suit both loopback and these machines. These runs predate datagrams:

| `ingress_max_rate` | Moves for slowness | Packets | p50 | p99 | Fast path |
|---|---|---|---|---|---|
| 250,000, the default then | 16,800 | 61,000 | 90 to 135 | 407 to 4,798 | 7% |
| 10,000 | 15,900 | 26,000 | 43 to 52 | 135 to 251 | 93% |
| 10,000 † | disabled | 25,000 | 40 to 42 | 93 to 96 | 100% |
| 20,000 | disabled | 37,000 | 35 to 37 | 148 to 244 | 84% |

An interval equal to the commit time was rejected by argument: it delays pipelined orders on an idle but distant
cluster. One equal to the excess over the lowest commit time needs a filter that every change of path invalidates.

By Little's law, the rate times the commit time is the number of queued submissions. Bounding that needs no baseline and
never affects a light load. The first millisecond of a commit is exempt, which leaves loopback alone. With datagrams:

| Queued submissions | Interval | Packets | p50 | p99 | Aborts |
|---|---|---|---|---|---|
| 125 | 21 to 53 | 28,000 | 36 to 38 | 92 to 99 | 3 |
| **175** | 5 to 33 | 40,000 | 28 to 31 | 63 to 70 | 0 |
| 250 | 1 to 26 | 52,000 | 25 to 27 | 97 to 105 | 3 |
| 500 † | 0 to 37 | 55,000 | 35 | 187 to 289 | 1 |

Aborts decide much of the p99, so these single runs separate only the last row from the others. Steps of 1.5 and 0.75
times per 20 ms swung the interval between 34 and 83 ms at a constant load, because clients react only after an interval
and a commit. A step is now proportional to the error.

## Moves for slowness

A client compared its orders' median with one read through another replica. A read waits for no interval, queue or
disk, so under load it always won by 8 ms: each client moved 8 times in 15 s. Rows 2 and 3 of the first table give that
cost alone. A margin relative to the read was rejected, since it would let a liar add round trips to a distant client.

A replica now states its own margin: twice its commit time, plus its interval. Moves fell from about 16,000 to between
43 and 243 per run, and to over 1,700 in the saturated row. A liar gains nothing, since it could already answer a probe
early or late. The first version had only the probed replica's margin, so every client still dialled a third replica to
find w slow ones. The margin is now part of each replica's authenticated status, and one probe through the standby
yields w of them. That step was not measured alone; the first two crowd runs below show no gain from it.

## A crowd

`crowd_failover.json`, with the kill injected from outside:

| Variant | Killed | Leader changes | TCP retransmissions per load machine | p99 | Longest |
|---|---|---|---|---|---|
| The probed replica's margin | a follower, by mistake | 0 | 31,000 | 1,292 to 2,768 | 4,561 |
| All replicas' margins | the leader | 1 | 26,000 | 1,317 to 4,261 | 4,807 |
| Intervals up to 200 ms | the leader and, by mistake, its successor | 3 | 19,000 | 2,080 to 3,557 | 6,853 |
| The same, and a failed ingress stays as the standby | the same | 3 | 29,000 | 5,570 to 7,013 | 14,741 |
| The same, and datagrams time out after 450 ms | the leader | 2 or 3 | 3,000 | 1,611 to 2,500 | 3,445 |
| **Only** datagrams time out after 400 ms | the leader | 1 | 600 | 175 to 211 | 733 |
| The same again | the leader | 1 | 800 | 160 to 237 | 877 |

My first two guesses, the cap on the interval and the handshakes after a timeout, were wrong: neither helped,
and in all three runs with them a correct, saturated leader was deposed as slow. The cause was the fallback from
datagrams to the stream after 100 ms without an answer. A slow commit triggered it, and TCP's acknowledgments and
retransmissions, with the probes, then kept commits slow.

## Result

With all three changes and default settings, at `peak`. The last six rows alternated, and none changed leader under load.

| Version | Packets | p50 | p99 | Longest | Fast path |
|---|---|---|---|---|---|
| 0.1.0 † | | 68 to 76 | 264 to 514 | 707 | |
| 0.1.0 † | 64,000 | 79 to 87 | 466 to 558 | 775 | 93% |
| new | 34,000 | 31 to 33 | 90 to 94 | 578 | 100% |
| 0.1.0 | 69,000 | 84 to 100 | 434 to 1,451 | 1,709 | 80% |
| new | 51,000 | 20 to 23 | 101 to 107 | 518 | 90% |
| 0.1.0 | 76,000 | 77 to 94 | 495 to 801 | 1,113 | 87% |
| new | 61,000 | 17 to 19 | 41 to 49 | 333 | 100% |
| 0.1.0 | 84,000 | 72 to 105 | 814 to 1,258 | 1,661 | 94% |

The worst load machine's p99 is 15, 7 and 26 times lower. Against the two earlier runs of 0.1.0 it is at least 4.8 times
lower.

### Faults at peak

One run each. Those marked *early* had only the probed replica's margin, and the datagram timeout of 100 ms.

| Fault | p99 | Longest |
|---|---|---|
| The leader and a follower killed, early | 166 to 325 | 644 |
| The leader paused for 5 s | 153 to 367 | 659 |
| Two followers paused for 5 s, early | 333 to 843 | 1,137 |
| The leader and its successor partitioned for 6 s | 390 to 931 | 1,343 |
| A follower partitioned for 8 s, early † | 108 to 232 | 584 |
| The leader and a follower cut off from all clients for 8 s, early | 157 to 801 | 1,128 |
| Two memory nodes killed, early | 110 to 114 | 378 |
| 1% loss on every machine, early | 327 to 466 | 1,180 |
| 1% loss on every machine | 107 to 119 | 549 |

On a second cluster with an MTU of 1,500, `peak` had a p50 of 39 to 40 and a p99 of 159 to 248, with no leader change.
The leader sent 133,000 packets a second. At 40,000 orders/s, the p99 was 22 to 24.

### Outages miss their target

Only three replicas and three memory nodes returned. The target is 3 s beyond the repair for orders that the library
has accepted, and P5 allows 5 s. The generator was given the time of the repair 0.3 to 0.8 s too early, and the waits
below include that.

| Outage | First acknowledgment after the repair | Longest wait of an accepted order after it | Longest from the schedule |
|---|---|---|---|
| A three-way partition for 5 s, early † | about 0.7 s | not measured | 14.6 s |
| The same for 4 s | 0.7 to 1.0 s | **4.0 to 4.2 s** | 10.3 s |
| A power cut of all ten nodes for 5 s | none: my script had not synced `cluster.toml` | | |
| The same again | 2.8 to 2.9 s | **5.9 to 6.1 s** | 11.8 s |

In the three runs that recovered, every reported order was acknowledged, and no promise but P5 was violated. After the power cut,
one sampled replica took 1 s to listen and 1 s more to enter a term. The last 3.2 s are the same in both timed runs, and
fit the backlog: 2,000 clients accept up to 1,024 orders each, and in the first run the six nodes carried about 400,000
orders/s on the backup path, while also feeding four subscribers. [outage-backlog.md](outage-backlog.md) has two limits of that rate.

## Open

- Clients on the leader were not compared with the even spread. With `leader_ingress_commit_time_us` at 1 s, the p99 was
  106 to 154 ms, but only 118 hints were followed: a client ignores them unless it is idle or has had an answer within
  8 ms. The runs of 0.1.0 are the nearest evidence.
- The leader's commits are one message delay shorter, so it admits the most packets although it has the most other work.
- The commit time shows no queue in a client's machine or in an I/O thread.
- The new interval was not measured on loopback. By the formula, it is zero at 300,000 submissions a second up to a
  commit time of 1.58 ms.
