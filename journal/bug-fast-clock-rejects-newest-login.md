Superseded by [gateway-logins.md](gateway-logins.md).

# An older login on a gateway with a fast clock beats the newest

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

One gateway was 1 s ahead. During a 2 s outage, members logged in there, and 0.5 s later elsewhere. 3 of 20 newest
logins were rejected; `a057335` rejected 14. Since [a later fix](bug-skewed-replicas-repeat-orders.md), all 20 are.

## Cause

The older login opens its session after the newer one has started, so only clocks can order them. Its first status waited out the
outage, so its bounds were 2 s wide and contained the wrong clock. A client repeated a slow status only if its clock lay outside
the bounds. Before an identifier's first session it never did, because it took the empty nonce for its own.

## Attempt

An outage delays a status before the replicas state their clocks, so a correct clock lies near the lower bound. A client now also
repeats a slow status if its clock is over 100 ms above that bound, and also before the first session. The rule that compares two
starts is unchanged.

## Cost

Up to two more statuses for a client whose clock is ahead of a replica's, or whose answer needs over 100 ms to reach it.

## Why it is open

With that change the test passed, but only through an exception in the comparison that [repeated orders](bug-corrected-replicas-repeat-orders.md) when
replicas' clocks stepped. Without the exception, 6 of 7 runs rejected 1 to 19 of 20 newest logins.

**No fix is possible without repeated orders** if the newer host's clock is behind, or the older one's is ahead. The newer client then sees a session that the hosts' clocks date later, and its
quorum earlier. An older client sees the same if both hosts are correct and [its quorum is ahead](bug-skewed-replicas-repeat-orders.md),
and it must yield. Both bounds in the nonce do not separate the cases: the quorums may share no replica, or only one whose clock has stepped.

## Tests

`SessionFailureTest.OutageDoesNotHideAFastClock` failed before the change. `gateway/fast_clock_rejects_newest_login` and
`SessionFailureTest.NewestClientWithASlowClock*` are expected to fail.
