# D10: the feed accepted another cluster's session name

Found by an independent tester (a model) of the gateway.

## How it showed

Any hexadecimal name was accepted at sequence number 0 or 1.

## Cause

Every such name parses as some generation, and these positions are valid in all of them.

## Fix

A generation above the current one is rejected.

## Cost

None.

## Tests

`gateway/feed_accepts_wrong_session`, which fails at `b1a8ac1`.
