# Read-only clients block the opening of their trader (open)

Found by an independent tester (a model) who tried to break the fixes of sessions and reads.

## How it showed

With 300 readers of its identifier, a trader with an 80 ms round trip committed nothing in 12 s. This is a remainder of
D8.

## Cause

From the code: `ClientTable::add_link` spares a link only after its first move.

## Fix

None attempted yet. To try: let a link declare that it is read-only, and give those links their own limit.

## Tests

`library/readers_block_trader_opening` is expected to fail.
