# C21: a name with two addresses cut a node off

Found by an independent tester (a model) of the network.

## How it showed

After DNS reordered the two addresses of each host, no new client could connect, and `status` showed all nodes down.

## Cause

A node listens on the first address of its name, and peers dialled only the first of their own answer.

## Fix

A request tries every address of the answer, starting with the last one that worked.

## Options and remainders

Sorting the addresses on both sides would have moved some listeners at the upgrade, and would fail again when a name
gains an address.

## Cost

An address that drops packets costs the 500 ms connect timeout, once for each process.

## Tests

`network/name_with_two_addresses`, which fails at `b1a8ac1`.
