Superseded by [gateway-logins.md](gateway-logins.md).

# An older login on a distant gateway ended the newer one

Found by an independent tester (a model) of [the session's age](bug-skewed-replicas-refuse-newest-client.md).

## How it showed

One gateway was 80 ms from the replicas. An account logged in there, and 10 ms later on a local one. The older login won
in 6 or 7 of 10 cases.

## Cause

That fix compared the session's age when the query arrived with the client's age when it was sent. A successor that
opened within the delay between them counted as a predecessor.

## Fix

The client uses its age at the answer, which is an upper bound. Within the latency, the clocks decide.

## Cost

None measured: three runs of `library/skewed_replicas_refuse_newest_client` still refuse no client.

## Tests

`SessionFailureTest.DistantClientYields*` failed before. The tester's script now passes with and without `--control`.
