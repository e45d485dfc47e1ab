# C16: a hung member with backed-up input never timed out

Found by an independent tester (a model) of the gateway.

## How it showed

A member that stopped reading, filled the gateway's input and hung was still connected 45 s after its 3 s timeout.

## Cause

A full input always counted as a sign of life, since heartbeats may wait behind it.

## Fix

It counts only while the member takes the gateway's output.

## Cost

The timeout is then [at least 30 s](bug-slow-reader-closed-as-silent.md).

## Tests

`gateway/silent_member_never_times_out`, which fails at `b1a8ac1`.
