# A member that kept sending orders was never accepted

Found by an independent tester (a model) of the gateway.

## How it showed

A member wrote 40 KB of orders with its login, and continued at 200 KB/s. After 5 s a healthy gateway rejected it: "the cluster is unavailable".

## Cause

The [wait for a backlog](bug-b1-abandoned-login.md) lasted until the login's deadline, and left no time to open the session.

## Fix

That wait ends after 2 s.

## Cost

Such a member is accepted only after 2 s. An abandoned login whose backlog takes longer is treated like one whose FIN is lost: it
yields to a newer connection, and its orders wait for an acknowledgment of Login Accepted that does not come.

## Test

`gateway/streaming_member_never_accepted`, which fails at `4a8d190`.
