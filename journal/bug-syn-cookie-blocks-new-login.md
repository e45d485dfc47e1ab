Superseded by [gateway-logins.md](gateway-logins.md).

# With SYN cookies and no TCP timestamps, a member cannot log in again (open)

Found by an independent tester (a model) of [the fix for SYN cookies](bug-syn-cookie-repeats-orders.md).

## How it showed

With `tcp_syncookies=2` and no TCP timestamps, a member closed its only connection. All 20 logins of the next 20 s were rejected with `S`.

## Cause

`get_max_handshake_duration` dates such a connection 120 s back, so it yields to the account's previous login, even a closed one.

## Why it stays open

This is the cost of that fix. The socket has no record of its handshake's duration, and a shorter bound lets a delayed login commit orders twice.
A rejection commits nothing. No other fix was attempted.

## Test

`gateway/syn_cookie_blocks_new_login`, an expected failure.
