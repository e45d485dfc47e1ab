# A login that timed out on full disks ended the live connection

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

While three memory disks were full, a member's backup process was rejected at a second gateway. When space was freed 10 s later, its opening
committed and superseded the live connection.

## Cause

Reads still work on full disks, so the client learned its session number and sent the opening. [Dropping queued moves](bug-login-retries-prolong-outage.md)
with their link did not stop it.

## Fix

A client sends no opening while its ingress reports full disks, as it already sent no orders. One that was sent before an outage
became known can still commit after it, but can end only the session that preceded it.

## Cost

An ingress that lies about the disks delays an opening by one ingress timeout, as it could by dropping it.

## Tests

`gateway/timed_out_login_ends_live_session`, which fails at `1f4fde6`.
