# One unanswered host name delayed `status` by 14 s

Found by an independent tester (a model) of the operator's tools.

## How it showed

With two name servers that ignored the name of one replica, `status` and `revoke-client` took 14.1 s each.

## Cause

Since [the fix of D4](bug-d4-dead-name-server.md), a query had no deadline while any lookup was pending.

## Fix

The timeout also starts once a majority of each role has replied. The commands now take 1.1 and 1.3 s.

## Cost

A node whose name resolves over 1 s later than those of the majority counts as down for that command.

## Tests

`network/silent_name_delays_status`, which fails at `1f4fde6`.
