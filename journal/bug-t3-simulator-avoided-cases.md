# T3: the simulator avoided two cases instead of checking them

Found by a review of the tests.

## How it showed

Random runs waited for every registry change before a loss, and read no slot that only stalled nodes held.

## Cause

Both restrictions were added after failures: [E2](bug-e2-pending-registry-change.md) and
[E21](bug-e21-read-behind-stalled-nodes.md).

## Fix

A change can now be pending during the loss, and must complete afterwards. `StallScenario` starts the read during the
stall, and requires its answer after it. [An independent review](changed-tests.md) found the first version weaker in two
places, which were repaired.

## Cost

None.

## Tests

`RegistryRecoveryScenario.ChangeThatIsPendingDuringAcceptLossIsNotConfirmed`, `StallScenario` and the random runs.
