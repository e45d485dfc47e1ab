# A client in a paused virtual machine supersedes its successor

Superseded by [account-ownership.md](account-ownership.md).

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

All clocks of a client stopped before its session opened. It later closed its successor's session, and committed the
same order again. A preloaded library emulated the pause.

## Cause

The client's age omits the pause.

## Fix

**Open; no fix is possible in the client.** Before its first status, it observes exactly what a new process with a slow
clock observes, and that process must supersede the session.

## Tests

`library/paused_machine_supersedes_successor` is expected to fail.
