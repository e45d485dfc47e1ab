# A stalled index kept the connection of an ended session open

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

A `combined` session was superseded while its gateway was cut from the memory nodes. The connection was still open after 40 s.

## Cause

It waited for its last answer from the index, and the [lag check](bug-stalled-index-withholds-answers.md) had stopped with the session.

## Fix

The gateway measures the lag independently of any session.

## Cost

None beyond that check.

## Tests

`gateway/stalled_index_keeps_ended_connection`, which fails at `1f4fde6`.
