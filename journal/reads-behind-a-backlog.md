# Reads and restarts behind a backlog

This entry began before [the ingress design](ingress.md), which removed escalations, complaints and spare followers.

**Problem.** On separate machines, reads took 5.1 to 6.3 s after a power cut, while no client waited over 3.8 s for
an order ([multi-machine.md](multi-machine.md), failure 6).

**Wrong guess, held through several fixes:** that [history replays](history-lookups.md) were the cause.
The leader had run six. But each follower had run one, and three followers are a quorum. The late reads were
nearly all of the busiest clients, which the verdict showed all along.

## Reproduction

Fourteen network namespaces on one machine, each pinned to its own cores and joined by a user-space tunnel. The
tunnel adds 1.2 ms each way, and spends 10 µs per packet and 1.5 ns per byte. Replicas had 2 cores, memory nodes
1 and load machines 2 or 3. The recorders and their load were those of the real check. Below, each figure is the
time until everything had resumed after one outage, and each row is one run.

Temporary tracing split each read after three outages: the record took at most 2.4 s, and **the barrier up to
6.7 s**. A barrier was an entry of the session. A busy client fills its 1,024 pending orders in the first second
of an outage, and the barrier follows them. Afterwards, 2,000 backlogged clients get about 200 orders/s each. Such
a client sees an acknowledgment every second or two, so only its reads look stalled.

## Changes

| Change | Outages | Before (s) | After (s) |
|---|---|---|---|
| 1. After `escalation_timeout`, a read also starts a sessionless barrier (`8f12d42`) | two power cuts, clients cut off, a split | 5.7, 5.8, 6.7, 8.0 | 3.4, 4.0, 3.2, 3.5 |
| 2. A replay runs beyond the oldest cached payload (`c01ce60`) | two power cuts, clients cut off twice | 3.1, 3.2, 2.9, 2.7 | 2.8, 3.8, 2.7, 2.8 |
| 3. Followers forward 1,000 barriers/s instead of 100, and 4. an opening replaces its client's queue (`f26a9ed`) | three memory nodes cut off twice, two splits | 4.4, 4.8, 5.0, 4.3 | 2.8, 2.0, 2.2, 2.4 |

1. Orders and reads now resume together. A second run of this change took 3.4 to 4.3 s, and a third, with three
   cores per replica and two per load machine, 4.2 to 5.1 s. The longest waits were now mostly for orders and sessions.
2. It saved no time, but cut the replays from 43 to 12. The boundary advanced with the log, so each read started
   again from the same checkpoint.
3. The slowest barrier fell from 5.0 s to 2.2 s. The leader pauses the link of a backlogged client, so the request
   probably reached it only through the followers, which ignored most retries.
4. A restarted client's opening waited behind the orders of its dead process. The slowest session after an outage
   fell from 4.4 s to 1.9 s. Changes 3 and 4 ran together, and are told apart only by the operation that they affect.

With these and the later changes, at `2c75bd7`, the outages of row 1 took 3.0, 2.2, 2.6 and 2.9 s.

On loopback the changes cost nothing measurable. In four alternating runs of `peak` on disk, p99 was 2.3, 2.4, 3.1 and
5.3 ms before, and 2.1, 2.5, 2.9 and 3.4 ms after. The gap of `leader_crash` was 22 to 31 ms and 20 to 30 ms.

## Not built

| Option | Why not |
|---|---|
| Always a sessionless barrier | ten messages instead of two for each read, and links to three replicas |
| Replicas answer after their own fresh read of the memory nodes, without a log entry | their slots differ, so f liars need a second round |
| A larger payload cache | records were not the slow part |

## Found on the way

- **A sessionless barrier never finished if it took over 1 s**, because each retry drew a new nonce. It now keeps the
  nonce until a quorum has replied and disagrees. Two liars and one fast replica can still force a new nonce, which
  matters only if the other correct replicas stay over 1 s behind.
- `LeaderThatSlowsGraduallyIsDeposed` failed: the leader was now deposed for a barrier, which no metric counted.
- A review found that a lagging follower accused the leader of ignoring a barrier that it had yet to apply, and that
  two followers could fill whole batches with barriers at the higher rate. Both are fixed, each with a test.

## Left

- A saturated leader drops packets to the memory nodes, and a retransmission takes longer than `leader_timeout`. In
  the emulation, that changed the leader about ten times in 90 s. A higher `leader_timeout_us` was not tried.
- Replays on a saturated leader took up to 3.6 s, mostly for reads that the followers had already answered.
