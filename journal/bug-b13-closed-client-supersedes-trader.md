# B13: a closed client or a rejected login superseded the live trader

Found by independent testers (models) of the client libraries and of the gateway.

## How it showed

Closed `AsyncClient`s opened 4 extra sessions after an outage. A login with a wrong session name was rejected, but ended
the account's live connection.

## Cause

Python's `close` only dropped a reference, and a saved traceback held another. The gateway opened the session first, and
checked the generation and the index afterwards.

## Fix

`close` destroys the native client or subscriber. The gateway first checks a requested session name with a read-only
client, or a stream with messages with a reader of the index, and only then opens the session.

## Cost

A login with a session name or with messages takes one more verified read. Not measured.

## Tests

`library/closed_async_client_opens_session` and `gateway/rejected_login_cancels_live_session`; both fail at `b1a8ac1`.
