# A hung ingress hides the end of a session (open)

Found by an independent tester (a model) who tried to break the fixes of sessions and reads.

## How it showed

Idle clients of a stopped follower still accepted orders 20 s after their supersession or revocation. They had closed by
60 s.

## Cause

From the code: only the ingress sends `SessionEndHint`, and the session ignores other senders.

## Fix

None attempted yet. To try: send the hint on standby links too.

## Tests

`library/hung_ingress_hides_session_end` is expected to fail.
