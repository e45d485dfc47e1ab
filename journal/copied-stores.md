# A copy of a store beside its original

## The problem

A node's directory is copied to another host, and the copy votes. The original keeps a valid mark, so it may vote again as soon as two peers confirm it. That is safe only if
three peers have stored a rejoin of the copy. Two ways to vote stored none:

- `vote-from-disk`, which exists for the case in which three peers are not there. `storage/disk_vote_leaves_no_witness` lost 1,000 orders this way.
- A restart of the site. Nobody had reported this one; it showed while listing every transition out of `waiting`.

## The fix

A vote from disk after a site restart now collects the same witnesses as an abstention ([rolled-back-disks.md](rolled-back-disks.md)), so it needs no identity.

For the command, a store records where it last voted: a hash of `/etc/machine-id`, and one of its directory's inode number and creation time. If either differs, the node refuses the
command unless it has `--former-store-erased`. The first analysis had rejected this design because a moved disk, which is safe, could not resume trading. The flag removes that objection.

| Option | Outcome |
|---|---|
| The flag is always required | Operators would add it by habit after every power cut |
| The identity includes the device number | It can change at a reboot, so an ordinary power cut would need the flag |
| The identity is the manifest's inode | The manifest's two files can be replaced by a rename; the directory is stable |
| Any change of identity voids the mark | A copy to a new disk of the same host would wait for three peers for no reason: both stores share one mark, which exposes the older. Only a change of machine voids it |
| The identity in the manifest | The control state is written whole at each transition already, and the simulator needs no change to its disk |

A store of an earlier release has no identity until it first votes, and a cloned machine has its original's. Neither is recognized as a copy. The check of rejoin counts in `vote-from-disk` stays,
because it covers the opposite case: the command is run on the original, whose identity matches.

## Two former hosts cannot be detected

Node 4 stops. Compare two executions that continue from there:

1. The processes of nodes 0 and 1 stop, and then those of nodes 2 and 3. Nodes 0, 1 and 4 start again.
2. The processes of nodes 0 and 1 stop. Both directories are copied to new hosts, and the copies vote beside nodes 2 and 3, as after a restart of the site. They trade and stop. The originals
   of nodes 0 and 1 start, and so does node 4.

Every witness of the two rejoins is a copy or is down. The three running nodes have the same disks, marks, identities and messages in both executions. In the first they must trade, because a crash
of processes with two nodes down is a tolerated fault. So they trade in the second, and assign its slots again. `docs/internals/memory-nodes.md` states this limit under "Moved nodes".

## Tests

`storage/disk_vote_leaves_no_witness` assigns slot 101 again on release 0.3.0, after slot 1,100 was acknowledged. Now the command refuses the copy.
`MovedNodeTest.*` covers a change of directory, a change of machine, and the restart of the site. That last case was found by reading, and was not run on release 0.3.0.
