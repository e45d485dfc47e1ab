# A second restore spliced the feed of a consumer without a session name

Found by an independent tester (a model) of the gateway.

## How it showed

The operator restored an older backup, trading resumed, and the operator then restored a newer backup of generation 0. A feed consumer
that had started between the restores resumed with a blank session name. It got 3 abandoned orders followed by 3 of the other history.

## Cause

A position without a generation counted as one of generation 0, although its consumer can have read a later generation from slot 1.
`Subscriber`, Python and `tail` had the same default.

## Fix

The default is `kUnknownGeneration`, which needs the position to be shared with every earlier generation. An explicit 0 is unchanged.

The first version also counted the entries of `shared_prefixes` that store lost ranges, and so refused `tail --from` after the restore of a
partial backup. `HistoryCommandsTest.OfflineBackupFromALaterSlot*` caught that.

## Cost

After such a pair of restores, a consumer that has only read generation 0 and names no generation gets `kHistoryChanged` beyond the
older backup. It continues once it names generation 0.

## Test

`gateway/second_restore_splices_feed`, which fails at `4a8d190`.
