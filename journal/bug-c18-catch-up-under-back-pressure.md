# C18: `catch_up` never ended for a consumer that pauses

Found by an independent tester (a model) of the client libraries.

## How it showed

With a producer faster than the consumer, a stream with `should_follow=False` had not ended 20 s after it passed its
last slot.

## Cause

`SubscriberCore` completed catch-ups only after the learner's poll, and only if not paused. A lagging consumer pauses
during every such poll.

## Fix

It also completes them before that poll, once the buffered events are delivered.

## Cost

None.

## Tests

`library/catch_up_starves_under_load`, which fails at `b1a8ac1`.
