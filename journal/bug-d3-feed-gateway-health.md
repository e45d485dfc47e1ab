# D3: a feed-only gateway was healthy without a cluster

Found by an independent tester (a model) of the gateway.

## How it showed

`/health` answered 200 with all ten nodes dead.

## Cause

The probe needs an account, and the index counted only with `[messages]`.

## Fix

With any feed login, `/health` also requires that the index got a slot or a completed catch-up from the memory nodes
within 3 s. A rebuild counts as progress.

## Options and remainders

A subscriber of its own for the probe would read the whole log a second time.

## Cost

A gateway with feed logins and a failed index now answers 503, although its feed may work.

## Tests

`gateway/health_ok_without_accounts_in_outage`, which fails at `b1a8ac1`.
