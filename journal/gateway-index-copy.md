# Serving messages after retention has run

Engine messages are numbered by counting from `messages.first_slot`, and their recipients are encrypted, so only the gateways' indexes hold the counts. A new gateway
needed a copy of a *stopped* gateway's directory, which disconnected that gateway's members.

| Option | Verdict |
|---|---|
| Number again from the first retained slot, under a new session name | It omits the answers of the removed orders, so a member that follows the documented steps would repeat them. That must stay the operator's decision |
| Gateways fetch the counts from each other | Needs addresses and authentication between gateways, which have neither |
| Gateways write the counts into the log | Needs a client identity for gateways, and takes slots |
| `copy-gateway-index` takes a snapshot of a running gateway's file | Chosen. `VACUUM INTO` reads in one transaction, and an index is consistent after each |

The source's write-ahead log grows while the copy runs. The copy's duration at 100 GB was not measured.

## When no gateway has read the slots

Nothing can be done. Take two executions in which all gateways are down while retention removes a slot. In one it holds a message to member 1, and in the other an
equally long message to member 2. Afterwards no process stores anything from which the recipient can be recovered, but member 1's next message has
different numbers in the two. The gateway rejects such logins, and `/health` says why.

## Still open

A gateway that cannot reach the memory nodes rejects logins with messages (`gateway/lagging_index_rejects_logins`). Login Accepted must state a count that
it cannot know, and the member would trade without its fills. Accepting would need a second path for the stream, through the replicas.
