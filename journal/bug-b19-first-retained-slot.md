# B19: the first retained slot was invalid or unreadable

Found by an independent tester (a model) of the client libraries.

## How it showed

After retention removed idle history before the first order, `get_first_retained_slot` returned 1, where a subscriber
with session events failed again. Python's `iterate_orders` could not start at the first retained slot, which `tail`
printed.

## Cause

The seek key 0 was taken for "nothing is removed", but a checkpoint before the first order has it too. Python always
subscribed to session events, which need the history of the previous slot.

## Fix

After `kOutOfRetention`, the seek key 0 is a checkpoint like any other. `iterate_orders` on a stream that has not
started sets the new `SubscriberOptions::can_omit_leading_session_events`.

## Options and remainders

Subscribing without session events would have made a later `iterate_events` on the same subscriber omit them silently.

## Cost

`iterate_orders` creates the native subscriber a second time.

## Tests

`library/first_retained_slot_invalid` and `library/python_retained_slot_refused`; both fail at `b1a8ac1`.
