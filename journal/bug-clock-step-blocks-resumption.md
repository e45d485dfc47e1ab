# A clock step made a client yield to its dead predecessor

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

A client started with a clock 60 s behind, which was corrected before it connected. It closed with "another process
opened a session".

## Cause

To notice a suspension, the client's age also followed the wall clock.

## Fix

The age is measured with `CLOCK_BOOTTIME`, which includes a suspension and no step.

## Cost

None.

## Tests

`library/clock_step_blocks_resumption`.
