# Reconnecting thousands of clients

This entry began before [the ingress design](ingress.md), which removed escalations, complaints and spare followers.

**Problem.** Every client holds a link to every replica, so 2,000 clients need 10,000 TLS handshakes after an
outage. On separate machines, orders resumed only 3.9 s after healing. On one machine, a storm of 1,900
clients delayed the others.

## The handshake

Processor time of both sides together, for 500 handshakes in one process. Ranges cover three to nine runs on a
loaded 32-core machine with OpenSSL 3.0.

| Authentication | Per handshake | Outcome |
|---|---|---|
| Ed25519 certificates | 1.5 to 2.1 ms | kept for first connections, and between nodes |
| A pre-shared key derived from the two pinned keys (`371d2d5`) | 0.73 to 0.93 ms | replaced |
| A ticket (`aaf81d7`) | 0.80 to 1.07 ms | chosen; certificates took 1.9 to 2.1 ms in the same runs |

The derived key also speeds up a first connection. But either private key yields it, so the thief of a
client's key could pose as every replica to that client, which certificates prevent. It also showed the
client's key to the network, and let strangers fill the server's cache of derived keys.

A ticket's secret is random to everyone but its issuer. It is an external pre-shared key and not OpenSSL's
own ticket, which carries the client's certificate and expires by the wall clock. That alternative was not
measured. The ticket key derives from the replica's key, because the case that matters is a power cut.

Each side still generates and uses an X25519 key. `SSL_OP_ALLOW_NO_DHE_KEX` would save that and lose forward
secrecy, so it is cleared explicitly.

## After an outage

Four changes went in together, and were measured only together:

- tickets;
- up to four handshake threads on the client port;
- a connect timeout of 500 ms instead of 1.5 s, with the backoff counted from the start of the attempt. During a
  partition every dialer's slots hold attempts whose SYN is lost, so this timeout is the delay after healing;
- [sooner replays](history-lookups.md#after-an-outage).

On 14 machines at 300,000 orders/s, the longest wait for an acknowledgment fell from 3.9 s to 2.5 s
(`09a1960`, one cluster; two power cuts, a four-way split and a 60 s partition).

## A storm on one machine

`reconnect_storm.json` cut to 4 s, memory durability, on a dedicated 32-core machine with steal of 0 to 3%.
Three runs each. The percentiles are those of the clients that stay connected.

| Design | p99 (ms) | p99.9 (ms) | Slowest order of any client (s) |
|---|---|---|---|
| No storm | 2.7, 3.2, 3.9 | 4.9, 6.0, 7.3 | 0.02 |
| **All five links at once** | 45, 62, 65 | 67, 130, 130 | 1.0 to 1.1 |
| The leader's link first, the others over 3 s (`4966551`) | 20, 38, 40 | 37, 68, 69 | 0.5 to 0.8 |
| and one handshake thread | 20, 23, 38 | 37, 37, 59 | 1.0 to 1.2 |
| and handshakes under `SCHED_IDLE` | 203, 361, 447 | 251, 438, 541 | 2.4 to 2.5 |
| and a 1 ms sleep before each dial | 575, 759, 872 | 696, 1,053, 1,070 | 2.7 to 3.0 |

The delay of 3 s was kept at first, and `19b9cb3` reverts it. With it, the slowest read after an outage on separate
machines took 4.9 s, against 3.6 s before; see [multi-machine.md](multi-machine.md). A read needs three replicas, and a
link that is lost during the outage was dialled again only at the next broadcast. The storm missed its target either
way, and resuming within 5 s is a promise.

**Wrong guess:** that the delay caused those slow reads. Without it, the slowest read took 6.3 s. The delay stays out
only because it cannot help after an outage.

Single runs on a shared machine, with all five links at once and a p99 of 72 to 78 ms to beat:

| Design | p99 (ms) |
|---|---|
| `sched_yield` before each handshake step | 92 |
| Sleeping threads never use a polled core | 476; followers and memory nodes then wait behind the handshakes |
| Handshakes sleep while all cores are busy | no result: the run hit the time limit of the series |

**Wrong guess:** that the handshakes' processor time is the whole cause. Every design that delayed them
made the *other* clients slower. Probably a longer absence leaves a larger backlog of orders, and
working that off is a burst far above the peak rate.

Part of the delay arises in the load generator, whose threads serve both kinds of client. Its rounds took 10 to 29 ms
during a storm, and each reads only 64 sockets. Three more runs each, at `ea5b621`:

| Generator | p99 (ms) | p99.9 (ms) |
|---|---|---|
| No storm | 3.1, 3.6, 3.8 | 4.1, 5.7, 8.5 |
| As it is | 39, 42, 47 | 69, 76, 79 |
| The reconnecting clients have their own threads | 12, 23, 33 | 24, 44, 63 |
| and the replicas one handshake thread | 11, 12, 35 | 28, 50, 71 |
| 48 orders per round instead of 2,048 | 38, 63, 100 | 58, 81, 133 |

**The storm still shows in p99.9 on one machine.** Servers and generators already use about 25 of its 32 cores, and
a trace showed their threads preempted for 2 to 16 ms per round. It was not measured with the clients on other
machines. Four handshake threads stay, because they halve the reconnecting clients' wait.

## A resumed leader

`leader_pause.json`, same machine. The p99 of the 100 ms in which the old leader resumes is 9 to 20 ms (five
runs), against about 2 ms around it. One run also showed 9 ms in the next 100 ms. A sixth, with 18% steal, is
left out.

The old leader wakes eight I/O threads that drain 2 s of requests, answers the stale reads, and sends a hint to
each of 2,000 clients. With no reads and no such hints, the figure is 3, 5 and 11 ms. Pacing those messages was not
built: at that moment the replica does not yet know that it is behind, and a follower's hints must not wait.

## After an abort

With two memory nodes killed at peak, p99 was 8, 9 and 13 ms in the 100 ms of the abort. In the following 2 s it was
1.6 to 3.9 ms in two runs, and 2.6 to 7.8 ms in a third with 2.9% steal. The lasting spike of an earlier run did not
recur, and nothing was changed for it.
