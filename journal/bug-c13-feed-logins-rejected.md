# C13: a wave of feed logins was rejected

Found by an independent tester (a model) of the network.

## How it showed

60 feed logins on an idle cluster got 73 rejections in one run at `b1a8ac1`, and the gateway received 1,284 MiB.

## Cause

Each login downloaded the untrimmed log twice to find its end. All shared one link, so they reached the 5 s timeout
together.

## Fix

`SharedFeed` reads the log once for all logins. Those that wait share one fresh read of the end, which starts after
they arrived, so "only new messages" still follows every acknowledgment. It keeps the last 64 MiB of packets. A login whose
next slot is not among them, or whose shared stream fails, continues with its own subscriber, which also gives it the right
error. If the shared subscriber lags, one more at the newest checkpoint finds the end.

In one run, the 60 logins then took 0.21 s, with no rejection and 35 MiB received.

## Options and remainders

The first plan took only the end of the log from the index. Each login would still have downloaded the log once, and a rebuild or
a full disk of the index would have stopped the feed.

A replay from before the buffer still downloads the log for itself, as after a gateway's restart. Its login no longer
waits for that, unless it names an earlier generation.

## Cost

One thread, up to 64 MiB, and a hop between threads for each live message. While the shared subscriber catches up after a pause, new
logins wait for their first message with it.

## Tests

`network/feed_logins_rejected_on_idle_cluster` and `gateway/feed_logins_share_subscriber`, which fail at `1f4fde6`.
