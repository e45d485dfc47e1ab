# A slow reader was closed as silent

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

A member with backed-up input that read 10 KB/s was closed for its 3 s heartbeat timeout.

## Cause

The first [fix of C16](bug-c16-hung-member-never-times-out.md) counted a successful `send` as a sign of life, but TCP
reopens a window only in large steps.

## Fix

With a full input, the timeout is at least the default of 30 s.

## Cost

A hung member in that state is closed after 30 s, also if it asked for less. The gateway cannot tell it from a slow one
sooner, and still closes one whose window stays shut for 30 s.

## Tests

`gateway/slow_reader_closed_as_silent`.
