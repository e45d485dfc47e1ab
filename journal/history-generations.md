# History generations

## The problem

In 0.1.0, `accept-loss` told each memory node to vote with whatever its disk held, and nothing recorded that
slots would be assigned twice. After a restore by the runbook, subscribers joined the two histories or
stalled, and a client that was revoked after the backup traded again. With three restored and two intact
nodes, the history depended on which three answered the next leader first.

## Options

Only the last one was built. The others were rejected by argument, so they have no figures.

| Option | Why not |
|---|---|
| A new cluster identifier per restore | It isolates everything at the handshake, but every client needs a new file, no consumer can continue, and stored signatures cover the identifier. |
| A counter on the nodes, and the next leader recovers as usual | The operator cannot sign the last kept slot before it is chosen, and a lying leader chooses the read set. Revocations would race with trading. |
| The operator signs a checkpoint, and the nodes mirror the batches below it | The only copy of the newest batches can be on a node that stalls, so subscribers could not reach the new orders. |
| Seal, read, copy, enter | Chosen. It is one round of Paxos with the operator as proposer: the generation number is the ballot, and sealing is the promise. |

## Decisions inside it

- **The number is a time.** Restore one backup twice, from a copy of the operator's directory that predates the
  first restore, and a counter gives both histories the number 1. The command also exceeds every number that it
  finds, so a repeat needs a wrong clock and the loss of all records.
- **Kept and shared are two slots.** The first design had one. But a batch on a single survivor may have been
  acknowledged, or replaced in an epoch that only the lost nodes saw. Dropping it can lose an order, and calling it
  shared can splice. For the same reason a backup no longer stores echoes for its undecided tail.
- **A replica restarts.** The learner could skip to the new checkpoint, but the sequencer caches entries by slot
  and number, and each future cache would need its own invalidation.
- **An absent generation means 0.** "Current" is more convenient, but every program written for 0.1.0 would
  then still splice.
- **A diverged node keeps its data.** Truncating it automatically would delete the only copy of the abandoned orders.
- **Closing the sessions is not enough.** A lying leader could replay a signed opening of the abandoned history, and
  all orders behind it, so the authorization covers the generation. So does a clock statement, whose
  replay would have outranked its replica's new ones and [expired leases](second-review.md).

## What the simulator found

| Symptom | Cause |
|---|---|
| In 3 of 200 seeds a client never learned of the new generation | Its other queries, which a new generation never answers validly, kept the status query from completing. That query now runs alone. |
| Healthy nodes logged that their history was abandoned | A restored node of generation 0 had been given a checkpoint of generation 1 and kept its label. After an interrupted command, that could have spliced. The copy now carries its generation. |
| Subscribers stalled at a gap that all nodes shared | The simulated backup was a disk whose repair was not yet saved. A power cut can leave the same state, so the command now reports such a gap. |

## A gap on every node

Reporting the gap was not enough: subscribers waited at it for ever, and no node became healthy.

| Option | Verdict |
|---|---|
| A reader gives up when all nodes answer "unavailable" | A full read queue gives the same answer, and the nodes stay unhealthy |
| Delete the history before the gap, as retention does | One damaged batch would erase all that precedes it |
| **The operator signs the first checkpoint after the gap** | It has just read every sealed node. The nodes stop counting older gaps, and delete nothing |

## Changes of release 0.1.0

Replaying the history would find their signed originals, but only within retention. The current state has each
key with the number of its change, so `record-registry` signs the same statement again. It has no number for a
revocation, which is therefore made anew.

## A trim that outlived its generation

A node that was sealed while it appended a checkpoint finished that trim after it had joined the next generation,
and served the abandoned batches. Cancelling work at the seal would have left late requests and mirror replies,
so a node now refuses every checkpoint whose term precedes its generation.

## Logins at the gateway

Each login used to start its own client at once, and kept it after the member had disconnected. After an outage
the openings committed in any order, and the last one won. Now only an account's newest pending login has a
client. An older one waits instead of being rejected, because the newer one may be abandoned too. `POLLRDHUP`
detects that behind unread orders.
