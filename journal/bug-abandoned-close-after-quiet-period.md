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

## With the engine library (open)

The library replaced that code. It cannot revert an application's callback, so it needs a snapshot from before the abandoned close, and the
history after that snapshot. The former script is now `library/abandoned_close_without_older_snapshot`, an expected failure.

| Option | Verdict |
|---|---|
| A `revert_session_event` callback | Every application would need a second, rarely run implementation of its logic, also for timers |
| Capture the state before the first event after each slot, and store the later events | One capture per login or logout in a busy log, each of which stalls the engine |
| The same, only after a quiet second | It needs a threshold, stalls a slow market at each logout, and the thinning of old snapshots could still delete it |

None was built. The periodic snapshots cover a restore whenever retention or the archive reaches back twice the backup's age.
