# Backup, verification and deployment of the stored history

## A backup under retention

`backup` failed whenever retention was removing history. It started at the oldest checkpoint of any node, which is the next
to be removed, and listed all later checkpoints before it copied a batch.

| Option | Verdict |
|---|---|
| The backup holds retention off on the nodes | A stalled backup would fill every disk, so the hold would need a timeout and new state on each node |
| Copy from the newest interval backwards | The writer and the history digest both run forwards |
| Start again further on, skipping 1, 2, 4 and more checkpoints | Chosen. What it skips is about to be removed, and the command prints the first slot |

The first version gave up after ten attempts, each of which copied up to the newest checkpoint. Under ASan on a busy machine, the copy was
slower than the log, and all ten failed. Every attempt now ends where the history ended at the start of the command, so the range shrinks
until it fits. A copy that is slower than the log kept only a short suffix; [bug-e6-slow-backup.md](bug-e6-slow-backup.md) replaces this scheme.

`verify` had the same race. It now continues from the node's new oldest checkpoint.

## A rule that is relaxed at once

A test that set a size limit and removed it 60 ms later failed in two of four runs on a busy machine. **Wrong guess:** that
`status` only lagged; waiting for it did not help. Each node still had its peers' statuses from before the removal, and so expected to
mirror the removed history. None then answered that retention had removed it, and all five stayed `mirroring` for good. A node now
counts only the peers that report its own version of the rule.

## What `verify` could not see

It compared only the digests of the batches. A checkpoint whose state held another client key therefore passed, although every
replica that restored it would accept forged orders. `verify` now replays the state machine on each node and compares it with
every stored checkpoint.

## Deploying a bundle twice

A host's bundle held a formatted store: both manifests and the first segment. Copying it over a stopped host's directory replaced
them. With all five bundles copied after a reboot, the cluster started as new, and gave slot 1 to a second order.

Detecting this at the start would be too late, since the copy has already destroyed the first segment. A formatted directory now
holds only a marker file, and the node creates the store at its first start. A bundle from version 1 can still overwrite a
store. If later segments exist, the node treats that as damage.
