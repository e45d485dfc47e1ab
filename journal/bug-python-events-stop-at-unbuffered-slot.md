# A Python consumer got `HISTORY_CHANGED` after a shared session event

The remainder of [an earlier fix](bug-python-events-stop-in-shared-history.md), found by its review. An independent tester (a model) of
the clients also found the case of `iterate_orders`.

## How it showed

A consumer's last event was a session event that a restore kept, and no slot followed it. `iterate_events` raised. So did an
`iterate_orders` at the last shared slot, if only session events were abandoned.

## Cause

The subscriber tested a position after a session event by the next slot, which need not exist or be shared. It also counted the
events that `iterate_orders` had dropped as delivered.

## Fix

A position is the next slot and a hash of the session events since the previous one. After a restore, the subscriber resumes at that slot
and drops events until the hash matches. If a slot or the end of the log comes first, it raises. Session events count only once
`iterate_events` has started. This replaces the withheld events of the earlier fix.

## Cost

One hash for each session event.

## Tests

`library/python_events_stop_at_unbuffered_slot` got 10 of 11 events at `a057335`. `library/python_events_resume_at_every_position`
failed there at three of seven positions, and for `iterate_orders`.
