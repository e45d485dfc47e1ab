# The order of a twice superseded client stayed unknown

Found by an independent tester (a model) who tried to break the fixes of sessions and reads. After two later sessions and retention,
an idle client's next order was unknown for good, although it never entered the log. This was a remainder of B17.

## Cause

The client read the end hint, and sealed the order in the same poll. A sealed order needs an attestation, which walks back from the
end of the previous session, through entries that retention had removed.

## Fix

After a replica's first end hint, the client seals no order until a status query has checked it. An unsealed order is refused without
any history. Each liar can delay a session's orders once, by one read.

An order that is sealed before any hint arrives still stays unknown, if its client learns of the end only after two later sessions and
their retention. The log then has no record of where the session ended; keeping one for every session would grow the checkpoints
without bound.

## Tests

`library/twice_superseded_order_stays_unknown`, `SessionFailureTest.OrderAfterAnEndHintIsRefusedWithoutHistory` and
`SessionFailureTest.RepeatedFalseEndHintsDelayNoOrder`.
`library/unhinted_order_stays_unknown` shows the remainder, and is expected to fail.
