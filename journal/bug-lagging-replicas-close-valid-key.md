# Lagging replicas closed a client with a valid key

**Found by** a review of the fix for [B16](bug-b16-valid-key-reported-as-revoked.md).

**How it showed.** From the code: a client closed with `kUnauthorized` if three replicas lagged behind its registration for 3 s, or one
did beside two liars. A liar that accepted links reset that timer, and so kept a revoked client open. A refusal from before the
registration kept counting in `get_connection_error`. On the real programs, a read under a replaced key waited for its whole timeout,
and a matching engine waited without a message.

**Cause.** A replica guessed from recent decisions whether its registry was current, and the client covered wrong guesses with a timer.

**Fix.** A replica holds the dial, or the channel request, of an unknown key until a read barrier has passed, and then looks the key up
again. A refusal thus proves that the key was not registered at some time during that dial. Once a quorum has confirmed its key, a
client counts only the refusals of later dials, and closes at f + 1 of them, whatever other links it has. Before that it keeps dialing,
and a read fails if f + 1 dials that began after it are refused. The example engine exits on that error.

**Not chosen.** A registry number in the refusal tells nothing to a client that has never been admitted. A refusal that names a revoked
key misses the keys that earlier versions replaced.

**Cost.** A refusal takes one more round trip to the memory nodes. A replica that cannot read them holds up to 512 such dials for 3 s,
where it closed them at once, so the client tries the next replica after 500 ms.

**Tests.** `KeyRefusalScenario.*`, `LinkEstablishmentTest.UnknownClientKeyWaitsForARegistryBarrier`, `KeyRefusalsTest.*`, four cases of
`SessionFailureTest`, in one of which two replicas refuse for an hour, and `admin/replaced_key_waits_silently`.
