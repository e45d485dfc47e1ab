# Membership per generation

**Problem.** A standby site needs other nodes than the first site, and a cluster that grows needs more of them. But every reader judged the
whole history by the one membership in its cluster file. The state machine took from it the replica count (a batch with a higher ingress is
malformed, and a move has one token for each replica) and the witness quorum (for the log's time). A replay of 3 replicas' history under a file
with 5 would skip every opening, and so assign no slot. Checkpoints, certificates and `get_leader` had the same assumption.

Second, a generation's number was its Unix time, and the higher number won. An `accept-loss` at the old site, after a promotion, would
outrank the promotion.

## How generations rank

| Option | Verdict |
|---|---|
| A generation outranks only its ancestors, by the chain of predecessors | A restore without `operator-log` does not know the latest generation, and every client would refuse it. Each client and each gateway index would also need the chain, where it has one number. |
| Rank by the pair of membership and number | Terms and registry numbers derive from the number alone, so they would not follow the rank. Every comparison, message and saved position would need the pair. |
| Each membership owns a range of numbers | Chosen. All existing comparisons of generations, terms and registry numbers stay right, and no position changes its form. |

The range is 10^10, so the number still shows the time. A gateway's session name has 40 bits for it, which gives the limit of 100
memberships. The name has ten characters, so base 36 would lift that to the 900 at which terms stop being exact in JSON.

Within one membership the newest generation still wins. There the operator has restored on the same keys twice, and the same bytes
result whether the later restore is the way back or a mistake.

The predecessor is signed but decides no rank. It tells a reader of stored generations which history each one continues.

## Where a replay finds the membership

| Option | Verdict |
|---|---|
| A log entry, and a field in the checkpoint | The replay from slot 1 and all stored checkpoints still need membership 0 from elsewhere, and readers need former keys before they trust a checkpoint. So it would be a second source, and a new log format. |
| The generation's statement | Generation 0 has none, and a state machine would have to wait for a memory node. |
| The cluster file lists the former memberships; the state's generation number selects one | Chosen. Neither batches nor checkpoints change, so old ones need no migration. A process of the new membership needs the new file anyway. |

A generation carries its own membership only, because memory nodes send it to each other in every status. Nodes and tools compare it with the
file, which catches two different memberships with one number.

## Keys

Key versions get ranges too. About 15 places ask whether a key's version is higher than the known one. With a membership number inside the
key's certificate, each would need a further check against the replacements of former memberships, which stay in backups, in `operator-log` and on the
memory nodes. With ranges those are simply older. The other direction needs the one predicate `is_later_key_version`: a client of a cluster with
f = 1 must not adopt the keys of one with f = 2, of which two can lie.

## What I had not expected

- Empty nodes of a new membership would complete a first start in generation 0. They now seal themselves.
- A replica can start from any node's checkpoint, and a node that has just joined can hold an old one. The replica would then attest batches whose
  ingress does not exist. It now waits for a checkpoint of its own membership.
- The format of a history of release 0.2.0 is recognised by its clock statements. Discarding those at the change would have reopened format 1.
- The keys of a retired site are the likeliest to leak, and they verify checkpoints for ever. So they count only up to the shared prefix.
- `accept-loss` must judge the backup's untrimmed logs by the former membership, and count the new nodes as copies, never as voters.

## Cost

Each batch costs one division and one comparison, which select the witness quorum. A signature check copies one list of keys. Neither was measured.
My first version cached the quorum in the state machine. Three tests that change the fault model afterwards failed, and the cache gained nothing.

## Tests

`Resize/MembershipChangeTest.*` runs 3 + 3, 5 + 5 and 3 + 3 nodes in turn, and the reverse, on real processes with replaced keys. It reads the
whole history through subscribers and replicas, and verifies it on every node. `SuccessorTest.*`, `FormerMembershipTest.*` and the state machine's
`MembershipChangeTest.*` cover the rules.
