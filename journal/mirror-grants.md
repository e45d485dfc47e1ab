# What a mirror's key may do

## Problem

The operator signed a mirror's key as "some mirror". So any mirror could move any archive's hold (R6), and the memory nodes stored the
standby of whichever mirror had connected last. A removed standby's host that booted again thereby replaced the fence of the current one.

## Decision

The signed `key_version` of a mirror now holds a *grant*: its identifier, whether it belongs to the standby, and a number. The number is the Unix time in
minutes, and above every number in `cluster.toml`, in `operator-log/mirror-grant.txt` and on the reachable memory nodes. Every change of the standby's mirrors signs all of them again.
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

## What a tester broke

An independent tester (a model) found three faults in the first version.

| Script | Fault | Fix |
|---|---|---|
| `standby/removed_standby_outranks_successor` | Each signing command adds 1, so numbers run ahead of the clock, and `remove-standby` erased the only entries that held the highest. Its successor got a lower one, and two sites acknowledged one slot. I had assumed that the nodes always hear of a number first | The operator's log records each number |
| `upgraded_nodes_ignore_next_standby` | After a first standby, upgraded nodes never stored the list of a standby that still ran 0.4.0, and two sites acknowledged one slot | A list without a number counts while the node knows of no standby. The script needs the programs of 0.4.0, so `StandbyGrantTest.ListWithoutANumberCounts*` stands for it |
| `standby/add_mirror_revokes_running_mirror` | In a directory without the mirror's key file, `add-mirror` silently locked the running mirror out | It keeps the listed key unless the host changes, and says what it did |

## Limits

- Upgraded nodes ignore a change of an existing standby's mirrors that the command of 0.4.0 has signed, or that a mirror of 0.4.0 announces. `status` then shows the standby as not ready.
- A key that 0.4.0 has signed states no grant. A node whose own file does not list it still lets it move any hold, because it cannot tell
  the owner from another mirror: both present a signature on "some mirror". `revoke-mirror` and `add-mirror` replace such a key.
- A standby that is added from a directory that knows no earlier number, while no memory node answers, and with a clock that is
  behind, gets too low a number. `status` then shows it as not ready, because the nodes store another list.
