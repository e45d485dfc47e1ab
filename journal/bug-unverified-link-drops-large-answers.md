# Large answers that an unverified link dropped were not sent again for 10 s

Found by an independent tester (a model) of network faults. A regression of [the fix for shared downlinks](bug-shared-downlink-collapse.md).

## How it showed

A client with one usable replica redialed it while it reached no memory majority, and read over 128 KiB of cached slots. The reads ended
14 to 20 s after the repair.

## Cause

`LinkVerifier` holds 128 KiB of frames until the key attestations arrive, and drops the rest, since the client repeats its requests.
The replica had sent those answers on the stream, and so ignored the repetitions for 10 s.

## Fix

A dropped answer counts as a rejected one: the next repetition to that replica has a new identifier. A liar can change only the
identifiers that it receives itself. The reads end 0.7 s after the repair instead of 13.8 s.

## Cost

While a link is unverified and its buffer is full, each repetition is answered in full, as before that fix.

## Test

`network/unverified_link_drops_large_answers` failed before the fix.
