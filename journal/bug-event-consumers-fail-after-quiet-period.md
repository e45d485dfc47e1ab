# `tail --events` and `iterate_events` could not resume after a quiet period

A remainder of [a bug](bug-engine-restart-fails-after-quiet-period.md) that an independent tester (a model) of the clients found.

## How it showed

No order arrived for longer than the retention age. A consumer that had seen every event restarted at its next slot, and got the
retention error.

## Cause

Both interfaces took only a slot. Session events take none, so the stream needed every batch since the last order.

## Fix

Both now give out and accept the position that C++ has: slot, generation, `delivered_batch_count` and `last_event_batch`. Python's
`get_position` keeps one for each buffered event. `tail --print-positions` prints it among the events, so that a consumer saves only a
position that it has reached, and `--position` takes it. The lines need the flag because they would break existing parsers.

A slot alone cannot suffice. It does not tell which of the later events the consumer has seen, and the usual last event, the close of
a session, follows the last order. So a start by slot reports the removed history if that holds an event.

At first it did so even if it held none, which a checkpoint could not tell. Since format 7, a checkpoint has one bit: whether a session opened or closed
after its last slot. After the retention error, a subscriber tries the newest checkpoint at its slot, and steps back while that bit is set.

| Option | Verdict |
|---|---|
| Only the newest checkpoint at that slot | Fails if a retained event precedes it |
| The oldest retained checkpoint | That request holds back retention on the memory nodes, and mirrors would need it too |
| The batch number of the first such event in the checkpoint | One step, but the state machine knows no batch numbers |
| The bit, and a step back for each checkpoint after the event | Chosen. Each step connects again, but an idle log has few checkpoints |

## Cost

One method, two keywords and two options more. Python makes one more call for each event.

## Test

`library/event_consumers_fail_after_quiet_period` resumed by slot, and now resumes by position. It also requires the exact events, from
the position after each of them, and that a start by slot fails.

The former script is `library/events_by_slot_fail_after_quiet_period`, which now also has two events before a later checkpoint.
