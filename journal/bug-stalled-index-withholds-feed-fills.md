# A stalled index withheld the fills of a feed login

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

With the gateway cut from the memory nodes, an `answers` member got 82 answers, and 2 of 82 fills on its open feed connection.

## Cause

The [lag check](bug-stalled-index-withholds-answers.md) needed a session in the cluster, which a feed login lacks.

## Fix

The gateway measures the lag once, for all streams with messages. The order connection stays open. A gateway without accounts cannot ask the
replicas, and the feed of all slots is not judged.

## Cost

None beyond that check.

## Tests

`gateway/stalled_index_withholds_feed_fills`, which fails at `1f4fde6`.
