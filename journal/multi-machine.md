# The check on separate machines

**Problem.** Loopback has no delay, loss or power cut, and the existing checkers share code and authors with
the product. `tests/black_box` was written from the requirements, the docs and the public headers alone.
[docs/multi-machine.md](../docs/multi-machine.md) has the method. Only [the second check](#the-second-check) and the later ones follow [the ingress design](ingress.md).

## The checker's design

| Question | Chosen | Rejected |
|---|---|---|
| What to record | every event, delta-encoded: 3.8 GB per machine for 207 million slots, checked there in 66 to 158 s | digests made by the recorder, which cannot name the wrong order |
| Real-time order across machines | recorders exchange acknowledged slots over UDP | comparing clocks, which the faults skew |
| What "resumes" means | every client, read and subscriber progresses | any acknowledgment at all, which hides failures 2 to 6 below |

## What failed

No run lost, moved or doubled an acknowledged order. The first trial, with 200 clients and every kind of
fault, passed with 1.9 s at worst. All failures needed 2,000 clients.

| | Commit | Observation | Outcome |
|---|---|---|---|
| 1 | `7ad0dbc` | No fault, 100,000 orders/s: the leader's tunnel dropped packets, and correct clients' complaints caused leader changes, 6 in 12 s. | Entry pacing (`3e34505`), and many clients for a complaint without evidence (`d410e3a`). Together: no leader change. Tests: `SubmissionTest.OrdersShareEntriesWhile*`, `LyingClientScenario.TimeoutComplaints*`. |
| 2 | `d410e3a` | f = 0, the leader cut off from its clients only: it stayed leader, and clients waited up to 11.2 s. | `071b818`: 3.0 s. Test: `ConsensusScenario.LeaderThatIsCutOffFromOnlyItsClients*`. |
| 3 | `d410e3a` | Reads took 6.5 s after a 28 s partition. | [Faster replay](history-lookups.md): 4.6 s. Then 128 reads in flight (`a5d4547`). Not enough; see 6. |
| 4 | `d410e3a`, `34a8c7c` | After the reconnection storm, one busy client got no acknowledgment for 5.06 s, and later another for 4.87 s. The guess of a 5 s timer was not confirmed. | A stalled client's escalation goes first (`a1cd29b`); the cause is inferred. It did not recur. Test: `EscalationStormScenario.*`. |
| 5 | `d410e3a` | All five disks at 100 IOPS for 8 s: 60,000 orders/s continued, but single clients waited 6.6 s. | Not fixed. Five degraded nodes exceed the tolerance, so this fault was reclassified as an outage after it failed. Service resumes within 1.8 s of its end. |
| 6 | `a1cd29b` | At least seven reads took 5.0 to 5.7 s after a power cut or a 28 s partition, in one of three clusters. | Ticket resumption, earlier redials and replays without pauses (`5514531` and its parents). Tests: `ResumptionTest.*`, `SlowReplayTest.*`. The limit is unchanged. |
| 7 | `a1cd29b`, `09a1960` | `fenceline verify` printed nothing in 110 s and 170 s for 1.5 GB per node. It waited one round trip per request: 9 MB/s per node at 14 ms. | It streams 16 MiB per request: 26 to 34 s. |

Failure 6 outlived those changes. There were three runs after `5514531`. The last two had the same load, faults and
seeds, and neither was repeated.

| Commit | Slowest read, by cluster | After a power cut, from the last node's launch: order, session, read | Verdict |
|---|---|---|---|
| `09a1960`, a trial of one cluster | 3.5 s | | passed |
| `f9e0854`, with [a delay before standby redials](reconnection.md) | 4.6, 4.9, 2.8 s | 3.36, 4.00, **5.05 s** | passed; 504 million orders |
| `19b9cb3`, without that delay | **6.3**, 4.0, 4.7 s | 3.03, 2.84, **6.33 s** | **failed P5**; 517 million orders |

Removing the delay did not fix the reads. The slowest session fell from 3.9 s to 2.7 s, but one run of each
commit cannot separate the change from the spread between runs.

At `19b9cb3`, all late reads followed the second power cut of cluster A. The other five cuts took 2.9 to 4.0 s.
In that recovery, the leader ran six replays from a checkpoint in 8 s, and each follower ran one. The fast path
also timed out 3.4 s after the repair, and the backup path served the next 4.2 s. In the trial, each replica
ran five or six replays in the 5 s after the four-way split. The replays were not the cause:
[the reads waited behind their own clients' orders](reads-behind-a-backlog.md). At that commit, on machines with 8
cores, no order waited over 3.8 s and no session over 2.7 s.

The first trials counted from the beginning of a repair, and the later runs from its completion, as
`Outage` defines. Counted from the beginning, one read would fail at `34a8c7c` (5.14 s), as would cluster B
at `a1cd29b` (5.2 s), and clusters A and B at `f9e0854` (5.3 and 5.7 s after a power cut).

On one machine, the check missed P5 under ThreadSanitizer on two contended cores: 6.0 s, of which 3 s were
process startup. Ending the outage when the nodes listen (`9efdbbc`) also weakened release builds, and was
reverted. Sanitizer builds now allow 60 s, like the other cluster tests.

## Failure 8: saturated machines

The fix of failure 6 was checked at `62881a1` with the same load, schedule and seeds, but on 28 cores in all, a
quarter of one earlier cluster. A full repeat takes about 85 core-hours;
this run took 16. The wipes and replacements began 25 s earlier, and a replaced node was down for 47 s instead
of 5 to 8 s. **It failed P5 in all three clusters**, mostly on orders, and lost none of 345 million.

**Wrong guess:** that 28 cores would carry the load. An emulation with 30% of each core taken away had resumed
within 3.9 s. The real clusters averaged 181,000 to 186,000 orders/s against 245,000 on the large machines. The old commit did not
run on the small ones, so the two runs do not compare the commits. Reads, the slowest operation before, were the
fastest of the three here: late only after two power cuts, by up to 0.5 s.

[The emulation](reads-behind-a-backlog.md#reproduction) reproduces it with 9 µs per packet and 30% of each core taken
away: orders then wait up to 7 s. A trace of each wait above 2.5 s showed these causes.

| Cause | Evidence | State |
|---|---|---|
| Followers depose a correct but saturated leader, and all clients resend to its successor | 29 accusations in a run with three power cuts, 18 of them for a read barrier | Those timers reached trading clients only through the fix of failure 6, and `44a744a` removes them: 9 accusations. Resumption took 3.9, 4.6 and 4.6 s, against 4.6, 4.7 and 5.4 s, but one later order waited 7.0 s. Test: `ReadScenario.FollowersTimeOnly*`. |
| A client's fair share is about 3.5 KB/s, and it waits until it has repaid its last entry | in one run, the three longest waits under a stable leader took 5.2 to 5.5 s, each after an entry of 14 to 17 KB | Entries now follow the confirmed rate. Before that, entries of 3 KiB for a session that is 1 s behind (`80310e2`, reverted) gave 408 waits above 2.5 s and a worst of 4.6 s, against 679 and 6.9 s. That is one run each, the two worst of the latter followed small entries, and the cost under overload is unmeasured. |
| Waits of 6.4 and 6.9 s after small entries, under a stable leader | 13 and 14 escalations did not help | Gone with the large entries. |
| 10,000 first handshakes | sessions open after 5.0 to 6.4 s | The openings, not the handshakes, were the limit. |

After some emulated power cuts, followers also named `clock_skew` as the cause of a leader change, with equal
clocks. They replayed batches from before the outage. [congestion-control.md](congestion-control.md) has the fixes of all these
causes. None has run on separate machines.

A review then found that untimed retries shared one rate limit with timed ones, so one client could keep a read-only
client from exposing a censor. They now have separate limits (`BarrierFloodScenario.*`). Neither change has run on
separate machines.

The recorder also counted every failure of `read_order_history` as a violation, which gave four, and never timed a call
that succeeded. P5 allows a timeout within an outage. Since `1a3dc3b` it times every call, and accepts only such a timeout
or the client's own `close_session`.

`GhostWritesTest` failed once on a loaded machine, with no write in flight. The cluster had started on the backup path, and the
test cut the leader's links just before its return to the fast path. Forcing that order reproduced it; the test now waits.

## The last measurements before the ingress design

### Machines

A cluster is 14 virtual machines, with default tuning and disk durability. Clusters A and B have f = 2, and C has
f = 0.

| Measurement | Commit | Cores: 5 replicas | 5 memory nodes | 4 load machines |
|---|---|---|---|---|
| Latencies | `f9e0854` | 8 | 8; 4 in C | 8; 4 in C |
| Black-box check | `62881a1` | 2 | 1 | 3 or 4 |

The network is a user-space tunnel that uses the machines' own cores. A round trip takes 2 to 3 ms, and
a machine with 8 cores drops packets beyond about 85,000 a second. Steal time reached 35%, and speeds vary between
machines and runs. The latencies below therefore describe this network;
[docs/performance.md](../docs/performance.md) has those on loopback.

### The main job

`fenceline-bench --cluster DIR --shard-count 4 --shard-index I --threads 2` with the 2,000 clients of
`workloads/peak.json`, for 6 to 15 s. Ranges cover the four load machines in one run per cluster, or two at
30,000 orders/s.

| f | Offered orders/s | Achieved | p50 | p99 | Fast path |
|---|---|---|---|---|---|
| 2 | 30,000 | 30,000 | 13 to 19 ms | 21 to 56 ms | 100% |
| 2 | 100,000 | 100,000 | 36 to 100 ms | 0.2 to 1.2 s | 91 to 100% |
| 2 | 300,000 | 283,000 to 286,000 | 145 to 200 ms | 0.7 to 9.3 s | 15 to 22% |
| 2 | 600,000 | 421,000 to 478,000 | 236 to 877 ms | 6.7 to 10.7 s | 16 to 23% |
| 0 | 30,000 | 30,000 | 8 to 11 ms | 15 to 23 ms | 100% |
| 0 | 100,000 | 98,000 | 74 to 112 ms | 0.2 to 1.7 s | 100% |
| 0 | 300,000 | 285,000 | 164 to 193 ms | 2.5 to 8.9 s | 100% |
| 0 | 600,000 | 459,000 | 234 to 361 ms | 7.3 to 9.7 s | 100% |

This network does not carry the main job. Small clients send about one packet per order, so the leader's
tunnel saturates near 100,000 orders/s. At higher offered rates a backlog grows.

When the leader's machine is cut off silently, the longest acknowledgment gap on any load machine is:

| f | 30,000 orders/s, one run per cluster | 300,000 orders/s offered, two runs per cluster |
|---|---|---|
| 2 | 181 to 214 ms | 205 to 223 ms |
| 0 | 163 ms | 332 to 407 ms |

### Message delays

The load is 1,000 orders/s from 20 clients. Every machine delays what it sends by half of the added round
trip. Each cell is the median p50 of three 3 s runs. The slope is the rise from 1 ms to 5 ms, divided by the
2 ms that it adds to each message.

| Cluster | +0 ms | +1 ms | +5 ms | Slope | Counted message delays |
|---|---|---|---|---|---|
| A | 8.6 ms | 11.5 ms | 21.4 ms | 5.0 | 5 |
| B | 9.2 ms | 11.3 ms | 21.9 ms | 5.3 | 5 |
| C | 4.7 ms | 7.5 ms | 16.1 ms | 4.3 | 4 |

### The black-box check

The three clusters ran one after another, once, each with 9.5 to 10.5 minutes of faults and 1.5 GB of
retention. Each had 2,000 Zipf-distributed clients that offered 300,000 orders, 200 reads and 5 restarts or
reconnections a second. `--submit-interval-us 80000` lowered the packet rate, and
orders beyond 1,024 pending per client were not submitted. Three subscribers followed the stream, and a
fourth restarted repeatedly to read it from the history (`--subscriber-downtime 15`).

The faults below came in one random order for all clusters, about 4 to 11 s apart, with the wipes and
replacements last. Process faults and most targets were drawn separately for each cluster. Four of the 49
process faults missed their replica, and two hit others than drawn. One of those paused three replicas at once for
1.2 s; it was not counted as an outage.

| Kind | Tolerated | Outage |
|---|---|---|
| Processes | kills and pauses of up to 2 replicas and 2 memory nodes, the leader included; reboots; SIGTERM | two power cuts of all 10 nodes, which drop unsynced writes |
| Partitions | 2 replicas and 2 memory nodes; the leader from everything, or from all clients; one way, from the memory nodes to 2 replicas | 3 memory nodes for 8 s; all clients for 14 s; a four-way split for 28 s; the clients with a minority for 60 s |
| Network | 5 to 10 ms of delay and 1% loss on every node | |
| Disks | one at 20 IOPS; one wiped (B and C) | all five at 100 IOPS |
| Clocks | steps of 60 s on the leader and on a memory node | |
| Machines | a memory node (A) and a replica (B) replaced by empty ones | |
| Lies (A and B) | the leader and its successor, with all eight behaviours | |

### Its results

In a sample of 130 s, the median processor load, steal included, was 95% on the busiest replica, and 66 to 82% on the
busiest memory node and load machine. The clusters acknowledged 181,000 to 186,000 orders/s on average, outages included.

| | A | B | C |
|---|---|---|---|
| Acknowledged orders | 117,625,001 | 120,821,420 | 106,145,466 |
| Answered reads | 117,668 | 119,655 | 108,253 |
| Failed reads | 310 | 230 | 110 |
| Sessions opened | 4,212 | 4,309 | 4,004 |
| Void slots | 1,496 | 316 | 0 |
| Violations of P1 to P4, P6 and P7, or acknowledgments within an outage | 0 | 0 | 0 |
| P5: late orders, sessions and reads, at least | **47, 43**, 0 | **90, 38, 12** | **87, 6**, 0 |
| P5: failed calls of `read_order_history` | **1** | **2** | **1** |
| Longest wait outside an outage: a client's next acknowledgment | **8.2 s** | **7.9 s** | **8.3 s** |
| a new session | **6.2 s** | **7.0 s** | **6.8 s** |
| a read | 4.3 s | **5.5 s** | 3.8 s |
| a subscriber's next slot | 1.0 s | 1.4 s | 1.0 s |
| Longest wait that overlapped an outage, from its end: power cuts | **5.4**, 4.8 s | **7.0, 5.3 s** | 4.2, 3.9 s |
| 3 memory nodes cut off | 3.7 s | 1.8 s | 1.4 s |
| all clients cut off for 14 s | 2.8 s | 3.0 s | 3.1 s |
| four-way split | 3.8 s | **5.1 s** | 4.1 s |
| 60 s partition | 4.99 s | 4.2 s | 3.3 s |
| all disks at 100 IOPS | 2.2 s | 2.1 s | 3.8 s |
| `fenceline verify` of the retained history | passes in 33 s | passes in 32 s | passes in 31 s |

A power cut ends when the command that launches all nodes has returned, 0.6 to 0.8 s after it began.

Most late orders began to wait seconds after a repair or under packet loss, so the rows for outages omit them. Of the late sessions, 71 belong to
the first connection of all 2,000 clients, before any fault. Three of the failed calls timed out in the 60 s partition,
and the recorder's own `close_session` ended the fourth. The checker now accepts both, and times these calls instead.

No node exited by itself, and no memory node's files held plaintext. At the same commit,
`fenceline-simulator` passes seeds 1 to 100,000.

## Simulator seeds 1 to 100,000

| Commit | Failures | Cause |
|---|---|---|
| `d410e3a` | 13 | a crash during the first start (`a26520a`); cached entries that retention had removed (`7967bec`) |
| `34a8c7c` | 2 | a false "out of retention" (`bbeb254`) |
| `a1cd29b` | 0 | |
| `9efdbbc`, with more fault kinds | 3 | an overwritten term request (`392f8a7`); a read-only client without complaints left (`06b4d89`) |
| `f9e0854` | 0 | |
| `19b9cb3` | 0 | |
| `62881a1` | 0 | |
| `2c75bd7`, seeds 1 to 50,000 | 0 | |
| `72c3651`, seeds 1 to 40,000 | 0 | |

## Other observations

- The bottleneck is packets, not bytes: at 100,000 orders/s the leader received 87,000 and sent 80,000 a
  second, and its tunnel process used a whole core.
- `busy_poll_us = 0`, to leave cores to the tunnel, did not help: at 30,000 orders/s, p99 rose from 27 ms to
  121 to 151 ms (one run each).
- One set of measurements was lost to data directories that an earlier commit had formatted. The nodes
  reported them as damaged and waited, and `fenceline-bench --cluster` waited for 120 s without a message.
- With f = 0 at `f9e0854`, in two of three cut-offs the old leader took the lead back from a working
  successor within a second of healing, with the cause `disconnected`. The leader also changed once without
  a fault, at an offered 300,000 orders/s. Neither broke a promise, and neither is fixed.

## The second check

The recorder gained gateway members, the feed, leases, crashing clients, replaced keys and restores.

| Question | Chosen | Rejected |
|---|---|---|
| A gateway member | the events of a library client, so one checker covers both; its own SoupBinTCP code | the gateway's packet code, which would share its faults |
| A restore | one record per generation, compared up to the kept slot | one record that the checker rolls back |
| A live lease that expires | the client reports it, and only a partition from a committing cluster excuses it | the stream's cause, which races with the client's restart |

### Every run

A row is one cluster with 2,000 clients. Orders are the acknowledged ones, in millions. None was lost, moved or doubled.

| Commit | Cluster | Orders/s | Faults; minutes | Orders | Longest wait | Verdict |
|---|---|---|---|---|---|---|
| `70ea8ab` | f = 2 | 300,000 | 30; 9 | 153 | 4.5 s | passed; members' expired leases were not yet recorded |
| `fe30053` | f = 2, MTU 1,500 | 150,000 | 25; 7 | 63 | 12.7 s | failed: 1, 2 and 3; the feed waited 5.8 s at a paused gateway, 3 s of it the recorder's timeout |
| `fe30053` | f = 0, MTU 1,500 | 150,000 | 25; 7 | 64 | 21.5 s | failed: 1, 2 and 3 |
| `cf6bc8a` | f = 2, lossy | 8,000 | 17; 4 | 0.6 | 187 s | failed: 2 |
| `cf6bc8a` | f = 2, lossy | 30,000 | 17; 4 | 1.1 | 185 s | failed: 2 |
| `a1b62ef` | f = 2 | 300,000 | 29; 9 | 154 | 3.04 s | passed |
| `a1b62ef` | f = 0, without lies | 300,000 | 29; 9 | 155 | 3.4 s | incomplete: one of four summaries was lost; the others show no violation |
| `a1b62ef` | f = 2, small machines | 300,000 | 29; 9 | 121 | 133 s | failed: 4 |
| `e5824ab` | f = 2 | 300,000 | 21; 6 | 103 | 4.95 s | passed |
| `e5824ab` | f = 0, without lies | 300,000 | 21; 6 | 103 | 6.8 s | failed: 5 |

| | Failure | State |
|---|---|---|
| 1 | A member's answers waited behind its replay, which waited for an index that had fallen behind: 5 to 21 s here, and 51 s with 20,000 members. The index stayed ready once it had caught up. | It now catches up every second, and short replays use the replicas while it lags (`052d229`). Test: `replayFromReplicasWhileIndexLags`. |
| 2 | Packet loss at an MTU of 1,500 stalled trading and expired live leases. | See below. |
| 3 | After a power cut of all nodes, orders waited 5.3 s and 7.1 s. | The windows have [grown](outage-backlog.md) since. Not repeated at that MTU. |
| 4 | On small machines, tolerated faults cost at most 4.9 s until the first outage. From then on, resumptions and order histories took 20 to 133 s, orders up to 104 s, and live leases expired. The earlier check there had no gateways and waited 8.3 s. | Not analysed. The load is above their capacity. |
| 5 | One member's replay took 6.8 s after a power cut. It had chosen the index 0.3 s before that was found to lag. | Such a replay now moves to the replicas; the test of failure 1 covers it. Not repeated on separate machines. |
| 6 | `verify` called the data of five stopped nodes damaged. It had read their unused local directories. | It says so now. Test: `CommandTest.CommonMistakes*`. |

With f = 2, the power cut from which 3 + 3 nodes return took 4.5, 3.04 and 4.95 s, so P5 has no slack there.

The runs at `cf6bc8a` also showed two faults of the checker. It took a second session after an unconfirmed one had expired for a
violation. It also reported seven orders as unaccounted for, in runs whose clients never drained: another recorder's stream had
ended later. That explanation is inferred, because the records were gone. Both cases are tests now.

### CUBIC under packet loss

"Lossy" is an MTU of 1,500 with 1% loss, 2% duplicates, and 5% of packets 10 ms late, on every machine and all the time.
**Wrong guess:** that the first failure only showed a rate above what the network carries. At 8,000 orders/s the cluster ran
for 9 s, and then changed leader about every second. The sockets asked for CUBIC, whose window shrinks at every loss.
Four clusters ran side by side at `a1b62ef`, once, with 5 faults in 90 s:

| Algorithm | Orders/s | Longest order | Longest session | Terms entered | Verdict |
|---|---|---|---|---|---|
| CUBIC | 2,000 | 10.2 s | 10.3 s | 6 | failed |
| CUBIC | 8,000 | 40.3 s | 47.1 s | 17 | failed |
| **BBR** | 8,000 | 1.4 s | 1.6 s | 4 | passed |
| **BBR** | 30,000 | 2.6 s | 2.4 s | 6 | passed |

Sockets now ask for BBR. No test covers it, because the test machines lack `netem`. The highest rate that BBR carries there is unknown.

### 20,000 members

| Commit | Gateways | Window | Result |
|---|---|---|---|
| `70ea8ab` | 3 | 1,024 | 175,000 of 300,000 orders/s, at 120,000 to 220,000 packets a second per gateway |
| `b3b8134` | 10 | 1,024 | all acknowledged; p99 0.6 to 4.3 s at first, and up to 24 s for the busiest members, whose windows were full |
| `b3b8134` | 10 | 16,384 | failure 1; 4,533 orders were unanswered at the end |
| `e5824ab` | 10 | 16,384 | all acknowledged; p99 128 to 134 ms at first, and 5.0 s at most. The leader was deposed under 17% steal, so its kill hit a follower |
| `e5824ab` | 10 | 16,384 | the run below, with a transfer before the kill |

No run had a violation, but `fenceline-bench --cluster` does not judge P5. In the last one, the followers deposed the leader for
`censorship` within a second of the gateway's kill, while 2,000 members logged in again. A replica used to refuse to start with
fewer descriptors than clients; it now warns.

#### The last of these runs

Ten gateways and eleven load machines have 6 cores each. The workload is `peak.json` with 20,000 clients,
`max_in_flight_per_client` 16,384 and five phases of 10 s. Each load machine runs:

```console
$ fenceline-bench --cluster DIR --workload FILE --target gateway --gateway IP:7500 ... \
    --threads 2 --shard-count 11 --shard-index I
```

All members logged in within 5.3 s, and all 15 million orders were acknowledged and delivered once. Ranges cover the load
machines in one run, in ms from the scheduled send.

| Phase | p50 | p99 | Longest |
|---|---|---|---|
| No fault | 52 to 78 | 139 to 154 | 332 |
| A gateway is killed; the leader is then deposed | 71 to 105 | 3,439 to 4,329 | 4,906 |
| The backlog drains | 102 to 118 | 1,099 to 2,701 | 3,396 |
| Leadership is transferred, and the new leader is killed | 63 to 81 | 180 to 241 | 569 |
| Afterwards | 57 to 71 | 150 to 186 | 521 |

Packets limit growth first. A quiet member's order and its answer each take a TCP segment and its acknowledgment, and these machines
carry about 200,000 packets a second, so three gateways could not carry the load. Next comes the leader, which uses 4.3
cores against a follower's 1.7. Every gateway's index also reads the whole log.

### The upgrade

Two clusters traded 601,000 orders on `2706372`, with a leader kill, a revocation and a key replacement; one also held a trust
grant. After the steps of the changelog, at `70ea8ab`, `tail --json` printed the same bytes, trading continued, `verify` passed and
both old keys were refused. They stayed refused after the first cluster was restored from a 0.1.0 backup that predated both changes.

## The third check

### The collapse on small machines

This time the small machines carried about 400,000 orders/s behind a backlog, and failure 4 did not recur at 300,000. At 550,000 it
began to: after the first outage the rate fell from 490,000 to about 320,000, and the backlog stayed. The sampled replica then replayed
history without end, and the two sampled memory nodes, whose one core was saturated, read 25 to 100 MB/s of history while they sent 75 to 155.

One round over 2,000 backlogs is more than the 32 MiB of cached payloads. A resumption, or a read of a client's last order, therefore
misses the cache, and its replay takes the bandwidth that would drain the backlog. The cache now keeps the payloads at the end of each
session (`3201397`). Test: `QueryServiceTest.BacklogOfOtherClients*`. A larger ring was rejected, since it would be resident without overload too.

One run each, of 100 s, with three paused memory nodes, a power cut, and a power cut from which 3 + 3 nodes return:

| Version | Offered | Acknowledged, in millions | Longest order | Session | Read | Verdict |
|---|---|---|---|---|---|---|
| `3e30d85`; three of four summaries | 300,000 | | 6.4 s | 3.2 s | 2.3 s | failed |
| `3e30d85` | 550,000 | 29.6 | 11.8 s | 6.8 s | 25.2 s | failed |
| `496c487` with the fix | 550,000 | 34.7 | 10.0 s | 7.7 s | 6.8 s | failed |

With the fix, the sampled replica replayed only after a power cut, which empties its cache. No live lease expired in these runs, so
the guess of renewals behind the backlog is untested. Overload was not repeated at the final commit.

### After a power cut

**Wrong guess:** that 2 s pass before a term. On the small machines, a sampled memory node voted 0.2 to 0.3 s after its launch, and the old
term continued. Replicas had replayed the log since the checkpoint after about 1 s, and handshakes and moves took until about 1.5 s.
The new term at 2 s in one recovery was a deposition for `censorship`, of a correct leader during those handshakes. The rest is the backlog. Nothing was changed.

### Every run

| Cluster | Orders/s | Acknowledged, in millions | Longest order | The same if only 3 + 3 nodes return |
|---|---|---|---|---|
| f = 2 | 300,000 | 135.8 | 3.6 s | 3.3 s |
| f = 0 | 300,000 | 137.3 | 3.2 s | 3.2 s |
| Small | 300,000 | 130.6 | 6.0 s | 5.3 s |
| Lossy | 30,000 | 13.9 | 7.2 s | 4.4 s |

These four clusters ran once, side by side, at `5b1f123`, with 30 faults. An earlier rehearsal of
the scripts, with 9 faults at 100,000 orders/s, had no violation; a replica's machine was lost in it, for an unknown reason.

| | Failure | State |
|---|---|---|
| 7 | Small machines: orders waited 5.1 to 6.0 s after five of eight outages. | Not fixed. The backlog drained each time, and reads took at most 2.2 s. |
| 8 | Small machines: the feed waited 5.9 s, from the start of a gateway's pause of 4 s. | Not analysed. The other clusters' longest waits were 3.7 to 4.7 s. |
| 9 | Lossy network: orders waited 7.2 s and a session 7.0 s, for the whole of a fault that added 1% loss and 5 to 10 ms to all nodes. Reads and subscribers continued. | Not analysed. |
| 10 | Lossy network: orders waited 5.2 s after four replicas restarted. | Not analysed. |
| 11 | f = 0: `verify` failed for the memory node that had just been wiped. | The script did not wait for healthy nodes with f = 0. Not verified again. |

About 900 leases expired in each cluster, all excused by the partitions from the clients. The upgrade was not repeated, and clients on the leader
were still not compared with the even spread.

## The fourth check

**Question.** With members behind several gateways, does the rate grow with the gateways until a machine's link is full, and does P5 hold
there under faults? One machine cannot answer it: gateways and members share its cores, and it has no link to fill and no power cut.

A second question, on a smaller cluster: do the failures 9 and 10 of the lossy network remain?

**Answer.** The rate grows with the gateways. P5 does not hold behind them near the links' limit, and failures 9 and 10 have successors. No run lost an order.
[The docs](../docs/multi-machine.md) have the figures, all from `afe9c08e`. No failed run was repeated, and nothing was fixed.

### Gateways

**Wrong guess:** that one gateway carries a few hundred thousand orders a second here. Three probes of 8 s set the rates of the runs in the docs:

| Gateways | Offered | Committed | Longest wait | The busiest gateway's packets a second |
|---|---|---|---|---|
| 1 | 600,000 | 63,000 | over 18 s | 139,000, with drops |
| 4 | 600,000 | 456,000 | over 16 s | 162,000, with drops |
| 1 | 60,000 | 42,000 | 10.7 s | 156,000, with drops |

Packets are the limit, not bytes: a gateway received at most 72 MB/s. Late in the first probe, after the arrivals had ended, the same gateway committed over
800,000 orders/s of backlog for 3 s. The rates under overload thus depend on how many orders share a packet, and are no measure of capacity. The gateways'
machines were 71 to 89% busy, tunnel and steal included, so these runs do not show what a gateway carries on a real link.

### Failures

| | Run | Failure | Evidence |
|---|---|---|---|
| 12 | Main | Orders waited 7.2 to 7.5 s with 3 + 3 nodes, against 3.3 s in the third check. | Commits resumed about a second after the launch, in the old term. For the next 12 s the cluster committed 104,000 to 348,000 orders/s, mostly below the load, while the leader's machine had 56% steal and a follower's 45%. One run cannot separate that from a regression. |
| 13 | Main | Three dead clients' sessions closed 18.1 to 18.7 s after their stop, in that recovery. | Not traced. Lease time does not count while a bundle has been undecided for 1.5 s, which would explain it. |
| 14 | Main | A member's session closed 16.2 s after its gateway's SIGTERM; about 12 s is normal. | Not traced. Two replicas restarted in that time, orders waited 2.5 s, and two leaders lied. |
| 15 | 10,000 members | Orders waited up to 26 s. | The gateway with 33 to 41% steal dropped packets from the start, and more once it had a third of the killed gateway's members. So did one load machine with 60% steal, which had the longest wait. That member's connection failed about 17 s into the wait, and its next two logins completed 6 and 10 s later. The run had no slack, so it does not show whether P5 holds with spare capacity. |
| 16 | Lossy | Orders waited 9.5 s, and sessions and reads 6.2 s, under 2% loss with 5 to 10 ms of delay. | As failure 9. Not analysed. |
| 17 | Lossy | Orders waited 6.0 s, for the whole pause of the leader, its successor and two memory nodes. Reads continued. | Not analysed. The same fault cost 1.7 s in the main run. |
| 18 | Lossy | Orders waited 6.9 s and sessions 5.9 s after a power cut. | Not analysed. Four restarted replicas, the trigger of failure 10, cost 1.8 s. |
| 19 | Lossy | The judge reported that the feed ended before an acknowledged order, 420 slots before the end of the log. | The recorder closed that connection and did not log in again. It stops the feed at the slot of its latest acknowledgment, which need not be the highest. That cause is inferred from the code. |

The judge prints 20 violations of each promise, and the lossy run reached that limit. Judging it again with a limit of 20 s showed that no acknowledgment within an
outage was hidden behind them.

### What the faults did not reach

- The filled disk refused no write: its node did not report `disk_full` after 8 s, probably because it recycled its segments.
- With all five disks at 100 IOPS, orders waited only 1.0 s. The run still counts that time as an outage.
- Of the lies, `silent`, `depose`, `impersonate`, `slow_ingress`, `rewrite_history`, `malform` and `later_format` were not used. The successor's lie shows in full only
  if the leader is deposed.
- 1,816 and 917 leases of live clients expired, all excused by the partitions from the clients.
