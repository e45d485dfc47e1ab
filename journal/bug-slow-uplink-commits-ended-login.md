Superseded by [gateway-logins.md](gateway-logins.md).

# An abandoned login on a slow uplink committed its orders (partly fixed)

Found by an independent tester (a model) of the gateway. It was a regression of the
[attempt to accept a streaming member](bug-streaming-member-never-accepted.md).

## How it showed

The gateway paused for 0.4 s. A member with an uplink of 300 kB/s wrote a login and 900 kB of orders, and ended its stream. All 9,000
orders committed, and the account's live connection ended. After `close`, no order committed, but the live connection still ended.

## Cause

The wait for a backlog ended after 2 s, while the FIN was still behind the orders. A half-closed socket acknowledges Login Accepted.

## Fix

That limit is reverted. A login whose backlog is still arriving after 5 s is rejected without a session, with a Debug packet that names the cause.

Open: the gateway waits only while at least 32 KiB arrive in 250 ms. Without the pause less has arrived at the first check, so it accepts
the login before the FIN arrives, and the orders commit, once. Until its FIN arrives, a half-closed member sends and acknowledges what a live one does, so a
probe or a longer wait only moves the limit. A member that closes its socket resets the connection, and its orders are dropped.

## Cost

A member that keeps sending before Login Accepted is rejected again.

## Tests

`gateway/slow_uplink_commits_ended_login`, which fails at `e5bb0ec`. `gateway/login_accepted_before_end_of_stream` shows the remainder,
and is expected to fail.
