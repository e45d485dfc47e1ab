# D4: a dead first name server locked out the operator

Found by an independent tester (a model) of the network.

## How it showed

With the first of two DNS servers silent, `status` showed all nodes down, and `revoke-client` failed, while clients
traded.

## Cause

The 1 s that a node has to answer included the lookup, whose first try also takes 1 s.

## Fix

The timeout of a query starts when its lookups have ended. A name that cannot be resolved is reported as such.

## Options and remainders

A shorter first try would only have moved the limit: a slow server, or one that drops AAAA queries, would still have
exceeded it.

## Cost

If no server answers for [the names of a majority](bug-silent-name-delays-status.md), `status` takes as long as that lookup: 7 s for each server.

## Tests

`network/dead_name_server_blocks_operator`, which fails at `b1a8ac1`.
