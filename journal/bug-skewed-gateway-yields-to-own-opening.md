# A gateway with a wrong clock yields to a login's own opening

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

With the gateway 1 s ahead, invalid second logins made 6 to 11 of 200 valid ones fail.

## Cause

The second login interrupts the first, which connects again 1 ms later in its own time. With a wrong host clock, the
start of each attempt is a bound that varies with the status latency.

## Fix

**Open.** To try: pass the first attempt's nonce to the second.

## Tests

`gateway/skewed_gateway_yields_to_own_opening` is expected to fail.
