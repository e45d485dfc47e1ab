# The independent check of release 0.4.0

A tester that wrote none of the product listed its promises, recorded what clients sent and got back while nodes failed under load, and checked each record.
The recorder and the checker were written for this check, share no code with `tests/black_box` or the benchmark, and are not in the repository.

On the final build, `afe9c08e`, none of 241 million acknowledged orders was lost, repeated or answered wrongly. **The check did not pass in full.** In two runs at
2,000,000 orders/s a replica did not catch up within 30 s, and one run on a busy machine had a wait of 9.8 s. No run was repeated.

## Method

The recorder uses only the public C++ library. Its load is open loop, with Poisson arrivals and Zipf-distributed clients, and the orders have 19 to 180 bytes, rarely up to 8 KiB.
It stores each order's scheduled time, submission, outcome and slot, every read and session, and every slot at two or three subscribers. Half of the clients have leases.
At least two clients a second are destroyed and resume. An order that gets `kBackPressure` is counted and dropped. All processes share one 32-core virtual machine, its loopback interface and one disk.

| Promise | The checker fails if |
|---|---|
| P1 | an acknowledged order is missing from the stream, or has another slot |
| P2 | two subscribers differ in a slot or a session event. Most runs include a mirror's subscriber, or one that replays the history afterwards |
| P4 | a slot is skipped, a timestamp falls, a read or `catch_up` is stale or differs from the stream, or an order precedes one that was acknowledged before its submission |
| P5 | an order is submitted and acknowledged within an outage; an order has no final outcome; or an order, read or session waits 5 s. Across an outage, a halt or a promotion, a wait counts from the repair or the command's return |
| P6 | an order is repeated, reordered, refused but delivered, or outside a session; or a resumed client is told a wrong last number |
| P7 | a delivered order matches no submission, a client reads another's order, or a sample of the segment files holds plaintext |
| Sessions and time | openings and closes do not alternate, a live lease expires, or a timestamp is 2.5 s ahead or 5.5 s behind |
| Planned promotion | anything is lost, or any client or subscriber gets an error |
| Unplanned promotion | a slot up to the reported one is lost; a surviving mirror has served a later one; two surviving memory nodes lose more than 0.5 s; or a consumer passes the loss without an error |
| Controls | an order that was submitted during a halt commits, a limited client exceeds its rate by 10%, or a revoked key reads an order from after the rotation |

P3 is visible only through P1 and P2. This recorder cuts no links and uses no gateway; [two earlier recorders](#earlier-recorders) do.

The checker reported each of 16 violations that were planted in a real record: a lost, moved, repeated, reordered, forged, unanswered or slow order; a refused one that is
delivered; a differing stream; a break of real-time order; a stale and a wrong read; a wrong resumption; an order outside a session; and an acknowledgment within an outage or a halt.
When a real unplanned promotion was hidden from it, it reported 152,333 lost orders.

## The final build

Each row is one run. The first seven had the machine to themselves, but the hypervisor took 6 to 12% of it. Runs at 300,000 orders/s had 2,000 clients on disk, and those at 2,000,000 had
10,000 sessions on shared links. Retention was 1 GiB, except in the unplanned promotion and the upgrade. The promotions ran without busy polling, since two sites share the cores.
The carried rate includes the outages, halts and pauses. Waits are the longest of an order, a read and a session, in seconds.

| Faults | Offered/s | Seconds | Carried/s | Waits | Steal, % | Result |
|---|---|---|---|---|---|---|
| The leader killed and paused, alone and with two memory nodes; a zone lost; two outages of 3 s; four pairs of liars | 300,000 | 61 | 289,000 | 2.0, 0.6, 0.5 | 7.2 | Held |
| Planned promotion with two liars and two dead memory nodes | 300,000 | 15 | 298,000 | 1.1, 1.1, 1.0 | 12.3 | Held. An order waited 2.1 s including the command |
| Unplanned promotion with two liars, a standby that lags by 3 s, and a surviving mirror and minority | 300,000 | 23 | 206,000 | 0.7, 0.7, 1.9 | 10.1 | Held. It kept every acknowledged order |
| Rolling upgrade, not finalized, with a liar, two limits, two halts and two rotations | 300,000 | 17 | 215,000 | 0.6, 0.8, 0.9 | 7.0 | Held |
| Memory durability: the leader and a memory node killed and restarted | 2,000,000 | 40 | 2,000,000 | 0.3, 0.5, 0.5 | 5.9 | The record held. **The replica did not catch up** |
| Disk: the leader paused for 2 s | 2,000,000 | 40 | 2,000,000 | 0.7, 1.0, 0.7 | 6.5 | The record held. **The replica did not catch up** |
| Memory durability: three pairs of liars, the last with the leader | 2,000,000 | 18 | 1,929,000 | 4.6, 0.5, 0.6 | 7.0 | Held, but above the aim of 3 s |
| Memory durability: a zone lost. Other work left it 35% of the machine | 2,000,000 | 10 | 1,208,000 | **9.8**, 0.8, 0.2 | 10.0 | **P5 failed**; it was overloaded before the fault |

The script injects the next fault only once the cluster is healthy, so the two runs whose replica did not catch up never reached their loss of a zone. The last row was added for that
reason. The same run on disk was cut off by a time limit before its load began. **So a zone's loss at 2,000,000 orders/s is not shown on this build to keep P5.**

Back-pressure refused 550,000 orders in the first run, which has the outages, and 426,000 in the run with liars at 2,000,000. The two runs that carried 2,000,000 had none. Their p50 and p99
from the scheduled send, with the fault, were 10 and 50 ms in memory, and 23 and 340 ms on disk.

## Finds

| Find | Runs | State |
|---|---|---|
| `promote --old-site-is-stopped` gave up the newest orders, with only a warning, although a running mirror or two memory nodes held them. The standby lagged by more than their retention, or they died during the copy. It kept 100 of 12,101 slots | 6 of 6, and 3 under load. The controls without retention passed | Fixed: the command refuses until an option gives that history up |
| The remedy in that new error, `tail --source mirrors`, printed nothing, because a mirror without a source serves nothing | 3 of 3 commands | The text is corrected. No command reads that history; the operator keeps the mirror's data directory |
| A planned promotion makes many sessions wait over 5 s, since all open again: 3.2 s with 10,000 at 300,000 orders/s, 5.3 s at 500,000, and 8.4 and 10.8 s with 15,000. The cause is inferred, not profiled | 3 of 3 at 500,000 orders/s. 2,000 clients waited 1.2 s | Open, as [U5](../docs/known-issues.md) |
| At 2,000,000 orders/s, a restarted or paused replica stays `catching_up` while the load lasts, and counts as a fault meanwhile. Probably it cannot apply the log faster than the leader does; that is not profiled | 2 of 2, for 30 s. At 300,000 orders/s the cluster was healthy within 1.3 s, 6 of 6 | Open |
| Under overload, back-pressure after 2 s does not bound a busy client's wait. It holds 2 s of its orders, and gets one entry of 256 per round of 1 to 3 s | Up to 19.4 s | Open, as [S2](../docs/known-issues.md) |

One result did not repeat in eight further runs, so it is no find, and is unexplained. After a planned promotion with 15,000 sessions and 256 MiB of retention, two of
the standby's three mirrors stored nothing for 15 s, and one read was still unanswered after 16 s. Both direct subscribers got `kOutOfRetention` 7 s after the promotion, and
missed 3,880 slots, which the checker therefore could not confirm.

## Earlier runs

These ran on commits from `45b90f5f` to `f97872c7`, while other work used the machine. Waits are the longest of an order, a read and a session, in seconds.

### With all cores

The share is the part of the machine's CPU time that the run used. Other work took up to half.

| Run | Offered/s | Clients | Carried/s | Waits | Steal, % | Share, % | Result |
|---|---|---|---|---|---|---|---|
| Leader paused, two liars, a zone lost | 2,000,000 | 10,000 | 1,565,000 | **16.9**, 1.1, 0.6 | 0.04 | not recorded | Overloaded before the first fault |
| Leader paused, then killed with a memory node | 2,000,000 | 10,000 | 1,937,000 | **5.5**, 2.2, 1.1 | 0.03 | not recorded | Two replicas had not caught up after 8 s |
| The same, and a zone lost | 2,000,000 | 10,000 | 1,926,000 | 4.5, 1.6, 1.2 | 0.03 | 47 | Held. A restarted replica caught up in 6.8 s |
| Two liars | 2,000,000 | 10,000 | 1,434,000 | **19.4**, **5.1**, 1.9 | 1.7 | 42 | Overloaded before the first fault |
| Planned promotion, two liars, two dead memory nodes | 300,000 | 2,000 | 299,000 | 1.2, 1.6, 0.6 | 0.03 | 34 | Held |
| The same | 500,000 | 10,000 | 491,000 | **5.3**, **5.7**, 2.7 | 1.4 | 46 | Waits |
| The same | 500,000 | 15,000 | 459,000 | **8.4**, **16.5**, 2.7 | 0.02 | 35 | The unexplained result above |
| The same | 500,000 | 15,000 | 460,000 | **10.8**, **9.2**, **5.9** | 0.03 | 34 | Waits |
| Planned promotion without faults | 300,000 | 10,000 | 300,000 | 3.2, 2.8, 3.0 | 0.02 | 42 | Held |

### On four to eight shared cores

They offered 20,000 to 100,000 orders/s. The cores were saturated, so their waits say little about the product.

| Kind | Runs | Held | The others |
|---|---|---|---|
| Planned promotion: liars, dead nodes, lagging mirrors, interruptions, controls, restarts, a second promotion | 17 | 11 | Two with 2,000 own links waited 5.2 and 7.7 s, and three with 15,000 sessions 11 to 17 s. One erased a third memory node of the new site, which is an outage without a repair |
| Unplanned promotion: the same, with surviving mirrors, archives and minorities | 19 | 15 | Three showed the first find. In those and a fourth, the recorder also compared reads with an abandoned slot, which was its own mistake |
| Rolling upgrade with a liar, limits, halts and rotations | 6 | 4 | A session waited 6.1 s. In the first run, the recorder took void slots in the output of `tail` for forged orders |
| Kills, pauses, zones, outages and liars, also with large orders at about 80 MB/s | 13 | 10 | One was overloaded, and waited 29 s. Two lost a zone while a third replica had just lied, which exceeds the fault model, and waited 8 and 14 s; that cause is inferred |

### Earlier recorders

Two recorders of earlier checks add cut and lossy links, reboots, old and empty disks, client faults, the gateway and the Python client. Six of their eight runs held.
One reported the void slots that its liars caused, which are allowed. One reported waits of 10 s while only three memory nodes had returned from a power cut, which
[needs the operator](../docs/concepts/faults.md).

## Seeds 1 to 50,000

They ran on `afe9c08e`, whose `src/` is the release's. 49,953 passed. The other 47 miss only P5. They were classified from their logs, the first group by a script, and none was fixed.

| Known issue | Count | Seeds |
|---|---|---|
| U11: [a power cut in the first start](bug-first-start-waits-for-all-nodes.md#a-power-cut-in-the-first-start) | 34 | 5942, 5944, 6844, 8550, 10512, 11560, 13156, 14857, 17540, 17714, 18934, 19196, 20967, 21676, 23537, 25540, 25991, 28764, 29929, 31469, 32138, 32217, 32987, 34668, 35269, 36160, 36762, 40350, 45695, 46644, 47661, 48899, 49526, 49805 |
| U12: a client is refused just after its resumption, also in three immediate retries | 10 | 3280, 6740, 9720, 21577, 21737, 23023, 24262, 33596, 39295, 44170 |
| S1: 5.3 and 5.4 s with over 40 clients, at 1% and 0.1% loss | 2 | 30451, 6217 |
| S8: f = 0 and seven replicas, most of them cut off | 1 | 48265 |

U12 is the price of refusing a client that has missed a whole halt, which was a wrong answer before.
