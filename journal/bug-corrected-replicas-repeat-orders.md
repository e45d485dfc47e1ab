Superseded by [gateway-logins.md](gateway-logins.md).

# A forward step of three replicas' clocks revives an old login

Superseded by [account-ownership.md](account-ownership.md).

Found by an independent tester (a model) of the clock fixes.

## How it showed

Three replicas were 2 s behind, and stepped to the correct time while a gateway was paused with a login and an order. Both gateways' clocks were correct.
The old login ended the newer one, and the order committed twice.

## Cause

The newer client limits its start to a quorum of slow clocks, and records a host offset of 2 s. After the step, that start lies below the older client's lower bound.
`StartTime::is_later` then ignored the hosts' clocks, because it assumed that the replica in both quorums has not stepped its clock.

## Fix

The hosts' clocks always count. The exception for a start below the lower bound is removed.

## Cost

The older client sees a start below its lower bound, with a positive offset that puts it into its own lifetime. The newest client sees the same if
[an older one's host clock is ahead](bug-fast-clock-rejects-newest-login.md), and no rule on the nonce and the stated times separates the two.
Both now yield, which reopens that bug: a rejected login is repeated, whereas a repeated order trades. A fix for both needs the replicas to report steps of their clocks.

## Tests

`gateway/corrected_replicas_repeat_orders` failed before.
