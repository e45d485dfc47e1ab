# A login for a deleted message ended the live connection

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

12 of 20 logins that requested a message below the index's size limit ended the account's connection.

## Cause

The [check of B13](bug-b13-closed-client-supersedes-trader.md) passed when the reader had a start, before the file had
been read.

## Fix

A login with a replay waits for its first packets.

## Cost

One read of the file before Login Accepted.

## Tests

`gateway/unstored_replay_ends_live_connection`.
