# `vote-from-disk` resumed trading but failed beside a mirroring node

Found by an independent tester (a model) of the operator's tools.

## How it showed

One node mirrored after a disk replacement, two were down, and a fourth rebooted. `vote-from-disk` resumed trading, but exited 1 with "the
disk is old or empty and cannot vote" for the mirroring node.

## Cause

A node keeps its `abstention_epoch` until it is healthy, although it votes in every later epoch. `Rejoin::force_vote` refused it, so the
command lacked a majority of confirmations.

## Fix

A node that votes in its current epoch, and has no older regions that it could show, confirms the command like a healthy one. It keeps its
abstention. The command still checks afterwards that a majority can vote on the newest orders.

## Cost

As for a healthy node, the command also ends such a node's wait for two peers after a restart of its process.

## Test

`storage/vote_from_disk_fails_beside_mirroring_node` failed before.
