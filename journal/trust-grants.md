# Trust grants: the race, the revocation and the removal

## A grant that its own term overtakes

A grant names a term, and a memory node enters that term when it accepts the grant. Running replicas join
the term that the first node shows, and can move the other nodes into it before the grant arrives there.
Those nodes refused it as stale, so the command failed although the grant then spread between the nodes.

| Option | Result |
|---|---|
| The command retries with the replica's next term, up to 8 times (`166bff9`) | Each attempt can lose the same race, and the retry had no test. Removed |
| A node accepts a grant for its current term if it has none | Chosen. It would take the same grant from a peer anyway |

Epochs of that term can then exist with and without the grant. That is safe because each certificate
embeds its grant, so all readers apply the same quorums to an epoch. The random operator now grants the
current term as well as the next.

## Revocation

A revocation was an unsigned command that moved the memory nodes to the next term. Clients do not talk to
memory nodes, so they believed the holder until the grant expired or w replicas showed a later term. With
four replicas lost, that is until the expiry.

The operator now signs "every grant up to term t has ended". Memory nodes store it, replicas relay it,
and one replica suffices to convince a client. A client that holds a grant therefore keeps links to all
replicas, even without standby connections. The stored revocation also blocks a grant that arrives after it.

A client that reaches only the holder still depends on the expiry.

## Removal

A simulation showed that the revocation did not end a grant. A memory node that was down throughout restarts,
and the former holder sends it an old checkpoint or certificate, signed alone, as round 999 of its term. The other
nodes mirror it, and acknowledged slots are reassigned.

| Option | Result |
|---|---|
| Check the expiry and the revocation wherever a grant is used | A node that missed the revocation still accepts it, and safety would rest on clocks |
| Delete the grant | Chosen. Replicas hold no state, so [starting them elsewhere](replica-moves.md) does the same job |

## History that a grant decided

What lies below a checkpoint needs nothing. The batches after it were decided on three nodes, and a normal
recovery wants two copies in any three.

| Option | Result |
|---|---|
| Treat a certificate with a grant as invalid | The first version of the removal. A read set with one copy would drop acknowledged orders |
| The operator signs the end of the granted log at the upgrade | A command, a statement and its distribution, and an upgrade that skips it loses orders or hangs |
| Memory nodes refuse every register under such a certificate, and recovery takes the longest stored copy | Chosen. No step for the operator, and it works for backups. The next opening signs the result with w keys |

A node that was in a granted term enters the next one when it converts its control state. Otherwise the holder could
get an epoch of that term certified again on the nodes without a log, and a read set could not tell which log was decided.

Version 1 records are converted when read and never rewritten, so an interrupted upgrade has no state of its own.
