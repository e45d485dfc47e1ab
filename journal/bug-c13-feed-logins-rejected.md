# C13: a wave of feed logins is rejected (open)

Found by an independent tester (a model) of the network.

## How it showed

60 feed logins on an idle cluster got 73 rejections in one run at `b1a8ac1`, and the gateway received 1,284 MiB.

## Cause

Each login downloads the untrimmed log twice to find its end. All share one link, so they reach the 5 s timeout
together.

## Fix

None attempted yet. The plan: take the end of the log from the index's subscriber.

## Tests

`network/feed_logins_rejected_on_idle_cluster` is expected to fail.
