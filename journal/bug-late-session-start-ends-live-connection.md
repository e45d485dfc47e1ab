Superseded by [gateway-logins.md](gateway-logins.md).

# A login that started its session just before the timeout ended the live connection

Found by an independent tester (a model) of the clients. It was a regression of the
[unlimited wait for a backlog](bug-slow-uplink-commits-ended-login.md).

## How it showed

A second login sent over 128 KiB/s of orders for about 4.75 s. It was rejected with `S`, and the account's live connection ended too.

## Cause

The gateway created the session at any time before the 5 s deadline, and rejected the login at the deadline. The opening had been sent,
committed, and superseded the live session.

## Fix

A login that has no session 2 s before its deadline is rejected, without one. An opening that takes longer than the remaining time,
at least 2 s, can still commit after the rejection.

## Cost

A login that waits 3 to 5 s for its backlog, or for a newer login that then fails, is now rejected.

## Test

`gateway/late_session_start_ends_live_connection`, which failed before the fix.
