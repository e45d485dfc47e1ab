Superseded by [gateway-logins.md](gateway-logins.md).

# A member that kept sending orders is never accepted (open)

Found by an independent tester (a model) of the gateway.

## How it showed

A member wrote 40 KB of orders with its login, and continued at 200 KB/s. After 5 s a healthy gateway rejected it: "the cluster is unavailable".

## Cause

The [wait for a backlog](bug-b1-abandoned-login.md) lasted until the login's deadline, and left no time to open the session.

## Failed attempt

Ending that wait after 2 s let [an abandoned login commit its orders](bug-slow-uplink-commits-ended-login.md), which is worse, so it
is reverted. Any other limit has the same effect on a longer backlog: until the FIN arrives, the two members look the same.
The rejection now tells the member to wait for Login Accepted.

## Test

`gateway/streaming_member_never_accepted`, which is expected to fail.
