# Skewed clocks reversed the order of two processes

Superseded by [account-ownership.md](account-ownership.md).

A remainder of [the late opening](bug-late-opening-supersedes-successor.md), known from a review. A paused process whose clock was an hour
ahead superseded its successor, and committed its order again. The simulator (seed 6222) found the reverse: 1.2 s of skew closed a restarted client.

## Cause

The nonce held the wall time of the client's host, and the other host compared it with its own.

## Fix

Each status now states its replica's clock. That time minus the client's age bounds the client's start on the replicas' clock. The
host's clock only selects a value within the bounds. A slow status gives wide bounds, so the client asks up to twice more if the other
process's time lies within them, or if its own clock has proved wrong.

| Not chosen | Why |
|---|---|
| The log's time of the other opening, or the session's age | A crashed predecessor's opening can commit after its successor has started. The log's time also lags in an idle log |
| The median of the stated clocks | A client gets w = 3 statements, so two liars would date every client, also one with a correct clock |
| What each process has observed in the log | A process that is paused before its first status has observed nothing |

## Remainder

The bounds span all stated clocks. So a client keeps a wrong clock if a replica in its quorum is wrong in the same direction, or lies so.
The client cannot tell that from a correct clock beside two liars, unless it waits for more than w replicas.

**No complete fix is possible.** Let two replicas confirm the host's clock, a third date the other start within the client's lifetime, and
two be silent. If the third is wrong, the session is a predecessor's, and the client must open one. If the host and the two are wrong, it is a
successor's. The client receives the same bytes in both cases. It cannot wait for the silent replicas, since trading must continue with two
down and one wrong clock (`LogTimeRecoveryScenario.WrongClocksDoNotStopTrading`), and a limited wait fails when they are only slow.
A successor has the same problem when it dates its own start.

An attempt made a client yield whenever the lowest stated clock dates the other start within its lifetime. That passed the test below, but
liars could then close a restarted client with a correct clock (`ClockOffsetTest.LiarsCannotClose*` failed), so it was reverted.

## Cost

Eight bytes in a status, and up to two more round trips before an opening. This rule alone [failed under skewed replica clocks](bug-skewed-replicas-repeat-orders.md).

## Tests

`library/skewed_late_opening_supersedes_successor` delivered both orders twice before the fix. `ClockOffsetTest` covers both directions and liars.
`SessionFailureTest.OldClientYieldsAlthoughReplicasShareItsWrongClock` shows the remainder, and is expected to fail.
