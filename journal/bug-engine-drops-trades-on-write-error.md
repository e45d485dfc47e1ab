# The example engine dropped trades when its output failed

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

With `/dev/full` as its output, the engine exited 0. After a restart from its snapshot, it printed none of the 100 trades.

## Cause

Nothing tested the state of `std::cout`.

## Fix

A failed flush stops the engine with an error, and each snapshot needs a successful one.

## Cost

An engine whose output fails also stops sending reports.

## Tests

`library/engine_drops_trades_on_write_error` got 0 of 100 trades at `a057335`.
