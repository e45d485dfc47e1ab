Superseded by [gateway-logins.md](gateway-logins.md).

# A gateway with a wrong clock yields to a login's own opening

Found by an independent tester (a model) of [the fix of the start
time](bug-skewed-late-opening-supersedes-successor.md).

## How it showed

With the gateway 1 s ahead, invalid second logins made 6 to 11 of 200 valid ones fail.

## Cause

The second login interrupts the first, which connects again 1 ms later in its own time. With a wrong host clock, the
start of each attempt is a bound that varies with the status latency.

## Fix

A `Poller` remembers the nonces of each identifier's last 16 openings, with their clients' starts on the monotonic clock
(`LocalOpenings`). If the latest session is one of them, that clock decides, and no estimate is compared.

## Cost

Up to 1 KiB per identifier that has connected on a `Poller`.

## Tests

`gateway/skewed_gateway_yields_to_own_opening` failed before.
