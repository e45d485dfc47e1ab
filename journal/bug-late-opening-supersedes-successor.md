# A process that opened late superseded its successor

Superseded by [account-ownership.md](account-ownership.md).

An independent tester (a model) of the sessions suspected it from the code. A process was cut off or paused before its opening
committed. Its successor resumed and submitted the same orders. The first process then returned, superseded the successor, and
committed its queued orders, so each was delivered twice.

## Cause

A client opened the session after whichever one it found, both at its first status and after losing its number to another opening.
It had nothing in the log, so nothing ordered it against the other process.

## Fix

The first 8 bytes of a session's nonce are now the wall time at which its client was created. Every status already reports the nonce,
so no format changes. A client closes, and refuses its orders, if the latest session is of a later client.
At the first status it ignores a time that is still in the future, so a wrong clock cannot block an identifier.

## Options and remainder

Closing after every lost number needs no clock. But the opening of a crashed predecessor, which commits when a stall ends, would then
fail the restarted process. It also misses the longer window, before the first status. There the replicas receive the same messages
from a paused process as from a new one, so only a clock on the client can tell them apart.

The bug therefore remained between two hosts whose clocks differ by more than the time from one start to the other, or from the
successor's start to the old process's return.

With the first version, the simulator closed restarted clients whose clocks had stepped back. Exempting all resuming clients brought
the bug back, because `fenceline submit` resumes and then sends its whole input. A resuming client now yields only to a time that lies
within its own age by the monotonic clock too. That age may omit a suspension of its host.

## Cost

A nonce has 64 random bits instead of 128, beside a time in nanoseconds. A client that starts within the
clock skew after its predecessor can take that for its successor, and must connect again.

## Tests

`library/late_opening_supersedes_successor`, `SessionFailureTest.LostOpeningDoesNotSupersedeTheSuccessorThatTookItsNumber` and
`SessionFailureTest.LateFirstStatusDoesNotSupersedeTheSuccessor` fail without the fix.
The remainder has [its own fix](bug-skewed-late-opening-supersedes-successor.md).
