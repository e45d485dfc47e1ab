Superseded by [gateway-logins.md](gateway-logins.md).

# B1: an abandoned login committed its orders

Found by an independent tester (a model) of the gateway.

## How it showed

A member sent its login and 10,000 orders to a paused gateway, closed the socket, and resent through another gateway.
The first then superseded that connection and committed thousands of the orders again.

## Cause

The gateway took the absence of a FIN for a live member. The FIN waited behind orders, because the gateway stopped
reading at 256 KiB. A lost or delayed FIN has the same effect with any number of orders.

## Fix

Orders are now taken only after the member's TCP has acknowledged Login Accepted (`SIOCOUTQ`); a closed socket answers
it with a reset. To spare the newer connection too, the gateway reads up to 16 MiB before Login Accepted, and opens no
session while a backlog is still arriving.

## Options and remainders

Rejecting every login whose input fills 256 KiB would break members that pipeline a backlog, and would not cover a lost
FIN. A proxy between the member and the gateway acknowledges for the member, so it must pass on the close. With a lost FIN,
it took a later fix to [spare the newer connection](bug-isolated-gateway-revives-old-login.md).

## Cost

Orders that precede Login Accepted can wait for the member's delayed acknowledgment and one 50 ms tick, and 250 ms more
if they exceed 32 KiB. A login followed by 16 MiB is rejected.

## Tests

`gateway/abandoned_login_commits_orders`, `gateway/lost_close_commits_orders`, which fail at `b1a8ac1`.
