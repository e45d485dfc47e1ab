# Python's `flush` returned `True` with an unknown order

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

The key of an idle client was revoked. Its next order stayed unknown, and `flush` returned `True`.

## Cause

`flush` waited for the count of pending orders to reach 0, and a closed client also removes its unknown orders from that count.

## Fix

The native client counts the unknown orders. If one remains, `flush` raises the cause of the session's end. `False` would have kept a
loop around `flush` running for ever.

## Cost

`flush` can raise where it returned.

## Tests

`library/python_flush_hides_unknown_order`, which fails at `1f4fde6`.
