# Fills

## The problem

An engine had no way to tell a member of a fill: the order port returned only slots, and the feed shows everyone's orders.
A fill must survive a gateway, so it belongs in the log. The options below were judged on their cases; only the chosen ones
were built.

## The address

| Option | Verdict |
|---|---|
| A prefix in the payload | Orders are opaque, so a member's order could pass for a fill, and old subscribers would parse fills as orders |
| A field of the entry | Replicas would see who trades, and each recipient would need its own entry |
| The top bit of an order's size in the plaintext, then 4 bytes of recipient | Chosen: an order costs no byte more, and one entry carries 256 fills for any recipients |

Version 1 treated such a size as malformed. Its entries still do, or a replay would change slots that were void.

| Delivery | Verdict |
|---|---|
| A recipient field on `DeliveredOrder` | A released program ignores the field and takes the fill for an order |
| A separate callback | `on_order` is documented to run for every slot |
| A void slot with `message` set | Chosen: released programs already skip void slots |

## Exactly once

All copies of the engine derive the same reports. Report k is order k of one client, and resuming that client both fences the
previous copy and returns k. Nothing else is needed for safety, so the takeover rule can be loose: a copy connects when it has
caught up and the stream shows no open session of that client. If two connect at once, the later supersedes the earlier, which
sees an open session and stays a standby. The lease turns a crash and a pause into the same close.

A copy forgets a report when it sees it in the stream, and not at its acknowledgment. The undelivered reports are then a
function of the stream, and go into the snapshot with the book. Without them, a copy that restarts from a snapshot could not send
what the dead publisher had left.

A takeover after a crash waits for the lease, about 10 s. A standby that takes over once a report is overdue would be faster, but
needs a timeout that an outage also triggers. It was left out of the example.
