# Version 2 of the log

## The problem

Making every replica an ingress changes what a batch holds, and four wrong answers had their root in the version 1
format: a repair closed the session, a leader could move the log's time, gap entries were unsigned, and a client's
order numbers could fall. A stored format is expensive to change, so all of it was planned together.

## Moves

The first design had four things: a signed opening with a Merkle root of tokens, moves, a renewal of the tokens before
they run out, and a rule that a client spends a token only on an ingress that has answered a fresh read.

| Option | Cost | Verdict |
|---|---|---|
| Merkle tree over (move, replica) | The client stores the tree (about 8 KiB) or rebuilds it (about 500 hashes) for each move. A failover moves all clients at once. | Rejected on this estimate; not built |
| One hash chain per replica | At most 32 hashes for the client and for each learner; the state holds one digest | Chosen |
| A renewal entry, sent before the tokens run out | A timer, an entry kind, and a client that can still run out during an outage | Rejected |
| The move that starts a block carries the block's signature | None | Chosen; it also makes the fresh read before a move unnecessary |
| A separate opening | A second entry whose acknowledgment the client must collect | Rejected: the first move opens the session |

A chain token reveals the lower tokens of the same replica. That is harmless: the client waits for its newest move, and
that move makes all lower ones worthless.

The design said that a repaired session continues from the attested digest. That needs a round trip to learn the digest,
and a liar can change it again meanwhile. Instead a move *resets* the digest to a value that the client knows in advance.
The move is then a fence, and opening, moving, repairing and redialling are one code path. The price is that a client
cannot pipeline orders behind a move: it waits one commit.

## The entry header

Version 1 had 28 bytes, with the session and the sequence number. Moves would have added a third number, since an entry
of the previous move can have the right sequence number. Four bytes of the previous digest imply all three, and the header
has 11 bytes. A side effect: after a forged entry the client's later entries are skipped, where version 1 gave each a
void slot. A collision (2^-32 per stale entry) yields one void entry, which a move repairs.

## No blame for client signatures

Version 1 deposed a leader for an invalid client signature, so the leader verified each one and every learner verified it
again. A lying client can cause the same work with valid signatures, so the blame bought nothing. An invalid signature now
skips its entry, the ingress verifies none, and windows bound the cost.

## Order numbers

A library client without `should_resume` numbers its orders from 1, which is documented. The gateway's numbers must never
fall. One counter cannot do both, and the state machine cannot count delivered orders because it cannot tell void ones. So
a session names its series in the signed authorization, and the state suspends the permanent series while another runs.

## Reading version 1

A learner that replays version 1 batches and one that restores the checkpoint after them must reach equal states, or
replicas would sign different checkpoints. The first draft let version 1 orders fill the new "last entry of orders" field,
which a version 1 checkpoint cannot supply. Version 1 entries of every kind now set it, so it equals the stored last entry.

## What the models found

`sessions.pml`, `votes.pml` and `reads.pml` found no hole in these rules; they were written after the rules, and before
the replica and the client. One case came from writing the voting rule down, and is the mutant `LEADER_DROPS_DUPLICATES`: if the
leader drops a relayed bundle that it has already decided, a voter that received it late times out on a correct leader.
