# A removed login kept its session while its member read slowly

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

The session was still open 40 s after SIGHUP; in 0.2.0 it closed after 1.3 s.

## Cause

The first [fix for an invalid packet](bug-bad-packet-drops-earlier-orders.md) waited for all answers to be read.

## Fix

After 1 s the session closes as soon as it has no pending order, and the answers continue.

## Cost

None.

## Tests

`gateway/removed_login_keeps_session`.
