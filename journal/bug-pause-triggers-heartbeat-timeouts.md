# A paused gateway closed members as silent

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

After some pauses of 2.2 s, the gateway closed all members with a 2 s timeout, although their heartbeats were in its
sockets.

## Cause

A pause between the poll and the timers made the timers run before any read.

## Fix

The gateway reads the socket once more before it declares silence.

## Cost

None.

## Tests

`gateway/pause_triggers_heartbeat_timeouts`, which fails at `b1a8ac1`.
