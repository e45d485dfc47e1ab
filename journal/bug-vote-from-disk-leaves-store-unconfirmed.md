# `vote-from-disk` left a node waiting, and reported a loss of data

Found by an independent tester (a model) of the operator's tools.

## How it showed

A rebooted node had rejoined and still abstained. Its process restarted with its peer links cut, while two nodes were down. `vote-from-disk`
exited 1 and advised `accept-loss`, and trading resumed only after a second command.

## Cause

`Rejoin::force_vote` ended the abstention, but cleared `is_store_unconfirmed` only for a node that already voted. The command's new check
for a voting majority took the waiting node for one that had lost data.

## Fix

Every accepted command confirms the store. The first command now does what the second did, so there is no cost.

## Test

`storage/vote_from_disk_leaves_store_unconfirmed` failed before.
