# A hung index disk withheld messages on a gateway without accounts

Suspected by an independent tester (a model) of the clients and the gateway.

## How it showed

A feed login got 2,090 of 5,000 messages, and stayed open.

## Cause

The [lag check](bug-stalled-index-withholds-feed-fills.md) asks the replicas with the key of an account. Without one, only a full disk
ended the readers of a paused index.

## Fix

A disk that has blocked for 10 s does so too. Such a gateway still cannot tell a cut from the memory nodes from an outage, in which its
connections must stay open; `/health` fails in both.

## Cost

None.

## Tests

`gateway/hung_index_disk_withholds_feed_messages`, which fails at `a057335`.
