# The order of a twice superseded client stays unknown (open)

Found by an independent tester (a model) who tried to break the fixes of sessions and reads.

## How it showed

After two later sessions and retention, an idle client's next order was unknown for good, although it never entered the
log. This is a remainder of B17.

## Cause

From the code: the attestation starts at the end of the previous session, and must walk back through all of it.

## Fix

None attempted yet. To try: keep the last sequence numbers of several ended sessions.

## Tests

`library/twice_superseded_order_stays_unknown` is expected to fail.
