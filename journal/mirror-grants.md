# What a mirror's key may do

## Problem

The operator signed a mirror's key as "some mirror". So any mirror could move any archive's hold (R6), and the memory nodes stored the
standby of whichever mirror had connected last. A removed standby's host that booted again thereby replaced the fence of the current one.

## Decision

The signed `key_version` of a mirror now holds a *grant*: its identifier, whether it belongs to the standby, and a number. The number is the Unix time in
minutes, and above every number in `cluster.toml` and on the reachable memory nodes. Every change of the standby's mirrors signs all of them again.
A node takes a list of the standby's mirrors only from a standby's mirror, and only with a higher number. It takes a hold only from the mirror that owns it.

## Options

| Option | Why not |
|---|---|
| A signed, numbered list in a new key of `cluster.toml` | The first choice. Release 0.4.0 refuses an unknown key, so the next `add-mirror` would stop every trading client that has not been upgraded |
| Only the operator's command places the list | `add-standby` works without running nodes, and nodes that are restored or start later with an old file would never learn of the standby. The mirrors' announcement covers both |
| Bind a hold to a hash of the key inside `archive_number` | A report can raise `archive_number`, which a mirror that was added while the nodes were down needs. Another mirror could then raise it too |
| A number in microseconds, as `archive_number` has | 0.4.0 accepts a `key_version` of at most 32 bits |

`merge_contacts` is deleted. It kept a mirror with an outdated file from shrinking the quorum, which the number now does.

`--forget-standby` takes the version between two numbers, so it outranks the removed standby without using up a number. A first draft raised the
version whatever `cluster.toml` said. With the steps that 0.4.0 documents for removing one of the standby's mirrors, that would have
outranked the remaining mirrors for good, and left the site unfenced. The flag now has no effect while the file lists a standby.

## Limits

- A key that 0.4.0 has signed states no grant. A node whose own file does not list it still lets it move any hold, because it cannot tell
  the owner from another mirror: both present a signature on "some mirror". `revoke-mirror` and `add-mirror` replace such a key.
- A standby that is added from a directory that knows no earlier number, while no memory node answers, and with a clock that is
  behind, gets too low a number. `status` then shows it as not ready, because the nodes store another list.
