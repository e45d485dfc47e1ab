# A subscriber that followed a restore repeated session events

Found by a review of the subscriber, and by an independent tester (a model) of the clients.

## How it showed

A running `tail --events` had printed the three session events that ended a backup. After the restore it printed them again.

## Cause

`SubscriberCore::restart_stream` resumed after the last slot, like a new subscriber, although its consumer sees no resumption. The
simulator's checker started a new record with each generation, and so expected the repetition.

## Fix

The new `StreamDecoder` takes the batch and count of the events that its predecessor delivered, and drops those.

## Cost

None.

## Tests

`restore/live_subscriber_repeats_session_events` got 11 lines instead of 8 at `a057335`. The simulator's checker now carries the
events since the last slot into the next generation.
