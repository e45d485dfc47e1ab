# The example engine failed when a restore abandoned a close in a quiet period

A remainder of [a bug](bug-engine-snapshot-keeps-abandoned-events.md) that an independent tester (a model) of the clients found.

## How it showed

A snapshot included a close that the restore abandoned, and retention had removed the last slot. The engine exited with the retention error.

## Cause

After `kHistoryChanged` the engine reverted every cancellation since its last slot, and so needed all batches since that slot.

## Fix

The snapshot has the batch of each such cancellation. A paused subscriber without session events tells the shared batch count. The engine
reverts only the later cancellations, and resumes at that count. A snapshot without those batches resumes as before.

## Cost

One optional member in a snapshot, and one more connection at the first start after such a restore.

## Tests

`library/abandoned_close_after_quiet_period` fails at `4a8d190` with the retention error. It now has a second close, which the restore
keeps, and fails if the engine reverts that too. `library/engine_opens_release_snapshot` resumes from a snapshot that release 0.2.0 wrote.
