# An older login on a gateway with a fast clock beats the newest

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

One gateway was 1 s ahead. During a 2 s outage, members logged in there, and 0.5 s later elsewhere. 3 of 20 newest
logins were rejected; `a057335` rejected 14. Since [a later fix](bug-skewed-replicas-repeat-orders.md), all 20 are.

## Cause

The older login opens its session after the newer one has started, so only clocks can order them.

## Fix

**Open.** No order repeats, and the next login succeeds. A client cannot tell a wrong host clock from [replicas whose
clocks differ](bug-skewed-replicas-repeat-orders.md), so it yields if in doubt. To try: put both bounds of the start
into the nonce, since two quorums share a replica. That needs a longer nonce.

## Tests

`gateway/fast_clock_rejects_newest_login` is expected to fail.
