Superseded by [gateway-logins.md](gateway-logins.md).

# An earlier login superseded one on a standby connection

Found by an independent tester (a model) of the gateway.

## How it showed

A member held an idle connection to a second gateway. It sent a login and an order to the first, which was paused, and after 2 s logged in
on the idle connection and resent. The first gateway then accepted the earlier login, and the order committed twice.

## Cause

A login was [dated by its connection](bug-unindexed-delayed-login-supersedes-newer.md). That is only a lower bound on when the member sent it, so it is
safe for the login's own decision to yield. The same time went into the nonce, where the other login needs an upper bound.

## Fix

A start is an interval. The gateway passes the kernel's arrival time of the Login Request as `ClientOptions::max_start_time`, and the nonce holds that time.
A login still yields by its connection's time. No nonce holds an earlier time than before, so no login yields less often.

An interrupted login used to connect again 1 ms later, to supersede its own opening. It now keeps its times, and `LocalOpenings` lets the later of two
equal attempts win.

## Cost

A login on a connection that was already open when another login of the account arrived is rejected with `S`, if that one has opened a session.
Before, it won if its connection was the later one. The gateway cannot tell it from an earlier login whose data was delayed. A new connection succeeds.

## Tests

`gateway/standby_connection_repeats_orders` failed before. `SessionFailureTest.NonceHoldsTheLatestPossibleStart` and `LocalStartTest.*`.
