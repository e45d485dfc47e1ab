# Rolling upgrades, and a next release to test them with

## The problem

[A trial with format 8](format-numbers.md#a-trial-with-format-8) showed what was missing: a memory node could not go back, several frames ignored
their link's format, and no command activated a format. The trial was a scratch build, so nothing kept any of it working.

## The next release in CI

CI is at its time limit. `wire/formats.h` reaches 314 of the 379 source files, `session/entry.h` 107, `memory/records.h` 41 and
`sequencer/peer_protocol.h` 13.

| Option | Files to compile | Verdict |
|---|---|---|
| A patch that raises the constant, and a second build | 314 | The most faithful, but close to a build of all programs, which takes 95 s on an idle machine of 32 cores |
| A run-time switch in the shipped program | 0 | Rejected. Test code would ship, and the "old" side would be the new code with a flag, which cannot show that the two differ |
| `kCurrentFormat` defined at link time, and edits of the three headers | 107 to 161 | Rejected for its cost. Classes could also differ in layout, so the simulator could not hold both |
| **The same constant, and edits of `.cpp` files only** | 10 | Chosen |

The edited objects are linked ahead of this release's archives, as mutants are. The simulator gets them as a shared library that exports one
function, so the real cores of both releases run in one process. The price is that the new field is on a wrapper of `PeerStatus`, and the new record
bypasses `NodeRecord`. So the tests show that negotiation and activation work, and not that every other message passes its link's format. I checked those
call sites by reading: seven places in the cores, and the links of the commands, did not.

One scratch build then checked the reading: its codec put an extra byte in front of every message with fields in format 8. The rolling test passed with it, except for the gateway,
which had to stay on this release: a `ChannelFrame`'s header is written by hand. That is now a rule in `docs/guides/upgrades.md`.

The codec's default had been `kCurrentFormat`. In a next release, that would have changed every signature and nested value that gained a field, before the
activation and without a failing unit test. It is now the base format, so a forgotten format makes the new field absent instead of breaking the old peer.

The mutant `later_entry_kind_skipped` lets this release skip only the bundle with an unknown kind. The next release still skips the batch, and the simulator catches it.

## How a store learns the active format

A memory node does not decode the log, and a lying leader can write any format number into a batch.

| Option | Verdict |
|---|---|
| A field in the signed `Checkpoint` | Rejected. Certificates of earlier releases embed that struct |
| The first byte of a certified checkpoint's state | Chosen for mirrors, which hold whole checkpoints. A memory node gets them in parts, on three paths, and verifies them last |
| The operator's command after the log's entry, spread by the peers' statuses | Chosen for memory nodes. An interruption between the two leaves them in the earlier format, which is safe |

## Who is too old

A link's format does not identify a process, and a command of the new release uses the previous format on purpose. So a subscriber's host announces its program,
host, process identifier and release on each link, and the memory node's or mirror's host lists them for the operator. No core sees these frames. Every gateway follows the log,
so it needs nothing of its own. Trading clients are not listed, since the activation does not affect them.

## The longest wait at peak

The target is that no order waits over 100 ms. [The last section](#two-causes-that-were-not-lost-datagrams) has the runs that meet it. `workloads/rolling_upgrade.json` upgrades a node every 2 s
at 300,000 orders/s, on disk, with all processes on one idle machine of 32 cores. Three alternating runs of each version:

| | Longest wait, ms | Longest gap, ms | p99 of the run, ms | Steal, % |
|---|---|---|---|---|
| Links close after the teardown | 539, 570, 552 | 67, 13, 15 | 161, 55, 144 | 2.0, 0.3, 0.6 |
| Links close before it | 539, 525, 581 | 17, 19, 15 | 54, 113, 96 | 0.1, 1.1, 0.2 |

No run had a violation. In the second version, the worst p99 of 100 ms was 9 ms during the restarts of the memory nodes, and 20 to 35 ms at the handovers of the first two replicas, or up to 78 ms while clients replaced their standby links. The
waits of 500 ms came at the third or fourth replica.

**Wrong guess:** that the teardown caused them. On a loaded machine a replica's sockets stayed open for 100 to 290 ms after its handover, and they now close
within 6 ms. That changed no figure beyond the spread, because a deposition hint already moves a leader's clients.

Traces of the clients and shards on a shared machine showed the cause:

1. A client avoids an ingress that it has lost for 10 s. After three restarts in 6 s, nearly all clients have their ingress or standby link on the last replica.
2. That replica accepted the links as a follower, which puts them all on one I/O thread, for good.
3. When it leads, that thread serves them all. Its datagrams were up to about 200 ms late, and some were lost.
4. The retransmission delay is twice the last latency, with jitter, so it reached 250 to 500 ms. 142 and 276 clients waited that long in two traces.

A second cause showed on a loaded machine: a client replaces its standby link 1 to 2 s after a failover, and one that loses its ingress before then needs a handshake.

### With more I/O threads on followers

Followers now spread their links over more threads. The same commit range changed other parts of the commit path, so the gain is not that of this change alone.
Three runs of each workload, alternately, on an idle machine whose host was busier:

| Workload | Longest wait, ms | p99.9, ms | Steal, % |
|---|---|---|---|
| A node every 2 s | 131, 96, 81 | 42, 34, 40 | 6.5, 1.2, 0.9 |
| Only the replicas, one every 11 s | 512, 456, 504 | 90, 39, 34 | 3.8, 4.2, 3.3 |

**Wrong guess:** that a spacing above the 10 s of avoidance would be the easy case; the runbook asked for it for a while. In two of those runs no 100 ms had a p99 above 71 ms,
so few orders wait that long, and it is not known that a restart caused it. Not tried: a retransmission as soon as the ingress sees a gap, which would take the lost datagram's
250 to 500 ms out of the tail, and a notice of a planned stop that exempts the replica from avoidance.

### Two causes that were not lost datagrams

**Wrong guess:** that lost datagrams caused the remaining waits. The kernel's counter of dropped datagrams did not move in four runs, and a request for
retransmission was not built. A trace of each slow client's events showed two other causes.

1. **90 to 102 ms.** A stopping replica closes its 2,000 links one after the other, in about 80 ms. Clients normally leave sooner on a `DepositionHint`, but ignore the hint of a replica
   that they avoid, and at the end of a rolling restart they avoid all. A stopping follower causes no hint. The replica now sends a `ShutdownNotice`.
2. **430 to 450 ms.** Clients had a hint to the leader, and followed it after that replica had restarted. It accepted their moves, and caught up for 360 ms. An ingress
   changes its hints slowly on purpose. It now withdraws those to a deposed leader at once.

For the second, a client could instead have avoided the deposed leader. A slow liar could then make it avoid every other replica, and keep it.

| Longest wait in ms (steal in %), with the trace compiled in | A node every 2 s | Four replicas, one every 11 s |
|---|---|---|
| Before | 100 (0.3), 102 (0.3) | 384 (0.3) |
| With the notice, and [a wider window for standby links](failover-gap.md#the-standby-links-afterwards) | 76 (0.9), 72 (1.1), 63 (0.2) | 449 (1.3), 454 (0.7), 427 (0.3) |
| With withdrawn hints too | not repeated here | 82 (1.2), 60 (1.1), 203 (14) |

One of the two runs before had the wider window already. The longest gap between any two acknowledgments rose from 12 to 18 ms to 19 to 34, since all clients now move together.
