# The example engine printed the digest of an abandoned history

Found by an independent tester (a model) of the clients.

## How it showed

A restore abandoned the last slot of a snapshot. The engine restarted with `--last-slot` at that slot, printed the old digest, and exited with 0.

## Cause

`Engine::run` never polled if the snapshot had reached `--last-slot`, so the cluster never validated the snapshot's generation.

## Fix

In that case it polls until the cluster has confirmed the position, or the subscriber fails. It applies no orders and publishes no
reports meanwhile. As after any other error, the summary is still printed, and the exit code is 1.

## Cost

Such a run needs a reachable cluster, and can fail if retention has removed the snapshot's position.

## Test

`library/engine_prints_abandoned_digest`, which failed before the fix.
