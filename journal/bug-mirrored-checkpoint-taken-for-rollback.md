# A rebooted node took its own new checkpoint for a rollback

Found by the simulator, in seeds 3824 and 3881 of commit `1f4fde6`.

## How it showed

Three memory nodes lost power in turn. Each declared its intact disk old and kept abstaining, so no epoch opened again.

## Cause

A rejoining node compares the checkpoint that it started with to the latest that its peers have seen on it. The peers
also recorded the checkpoints that it mirrored after the reboot.

## Fix

Peers record no checkpoint of a node while its restart keeps it from voting with its disk.

## Cost

A rollback that undoes only what a node mirrored in that state is not detected.

## Tests

`RejoinTest.CheckpointMirroredAfterAReboot*`.
