# Three failures of the engine library that stay limits

Independent testers (models) showed all three. Each script stays an expected failure, and its ceiling now checks what the product says or offers at that moment.

## An application's exception stops every copy

Take two applications that raise at the same order. One has changed nothing by then. The other has already removed a resting order. The library sees the same calls and the same exception from both.
Continuing is right for the first, and trades on a corrupt book for the second, so stopping is the safer default.

Reloading the last snapshot and replaying without the order would restore a sound state. But an exception need not be deterministic, as `MemoryError` shows, and a copy that skipped the order alone would diverge.
An option that lists slots to skip was left out, because the application can do that itself in one line.

**Changed.** The exception has a note with the slot and client, or the timer or session event. **Test.** `engine/engine_exception_stops_every_copy`.

## A diverging standby publishes

In one execution the standby is correct, and the publisher is paused just before an order. In the other the publisher is correct and computes no message for it, and the standby computes one.
The standby sees the same log in both: the order, heartbeats, and no message. It must take over in the first, so it does in the second. The copies that then disagree with the log cannot know which program is right, and stop.
Telling the two apart needs the publisher to state its position in the log, which is a new kind of entry and a write for each order without a message.

**Changed.** `divergence_end_slot` lets the operator say which copies are right, and `docs/guides/engine.md` has the procedure. The error names both.
A list of slots was the other option. After a replaced message every later one mismatches, so the list could have millions of entries, and one number says the same.
**Tests.** `engine/diverging_standby_stops_correct_copies` runs the procedure; `EngineStateTest.OtherMessagesAreIgnoredOnlyUpToTheDivergenceEndSlot`.

## A restore abandons the only usable snapshot (S17)

Take two executions in which client 1 rests one order, at the price 100 in one and 101 in the other. Retention removes that slot, and a backup is taken. The client's close then cancels the order, and the engine saves its only snapshot.
The restore abandons the close. The snapshot and the restored log are the same in both executions, and the right books differ. No engine can continue correctly in both, so it stops.

Only storing more can help. [Capturing the state before events](bug-abandoned-close-after-quiet-period.md) was considered again, as a snapshot after each quiet second. It would pass the script.
But it writes the whole state up to once a second in a slow market, and the thinning of old snapshots still deletes the one that a later restore needs. The same failure follows from any abandoned order.
What covers every restore is the history after some snapshot, which is the archive, or a snapshot that is stored with the backup. Nothing was built.

**Changed.** After a restore, the error names the snapshot of the backup, and no longer a recent one of another copy, which would be abandoned too. **Test.** `library/abandoned_close_without_older_snapshot`.

**Review.** Checked by a model that did not write it: all three hold for what a copy has today. The exception has no local fix. For the standby, a publisher that states its position would help while it runs, and not while it is paused. S17 holds only once the snapshot is saved, so capturing the state before events is a fix left to try for its script.
