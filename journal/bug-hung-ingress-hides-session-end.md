# A hung ingress hid the end of a session

Found by an independent tester (a model) who tried to break the fixes of sessions and reads. Idle clients of a stopped follower still
accepted orders 20 s after their supersession or revocation. They had closed by 60 s.

## Cause

Only a replica that had carried the session sent `SessionEndHint`, and the client ignored all senders but its ingress. It also dropped
a hint that arrived during a status query, whose answer could precede the end.

## Fix

Every replica sends the hint on the client's standby links too. The client checks each replica's first hint with a status query that
starts after it, and that query's timeout leaves the hung ingress. A lying standby costs one query per session.

An idle client with no link to a working replica still learns of the end only when it redials its silent link.

## Tests

`library/hung_ingress_hides_session_end`, `SessionFailureTest.StandbyReportsTheEndThatASilentIngressOmits`,
`SessionFailureTest.EndHintDuringAStatusQueryCausesAnotherQuery` and `IngressTest.StandbyLinkLearnsOfAnEndedSession`.
