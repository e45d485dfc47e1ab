# Revoked accounts made a gateway unhealthy

Found by an independent tester (a model) of the gateway.

## How it showed

Eight of nine accounts were revoked and stayed in `gateway.toml`. `/health` answered "the cluster does not answer" for 8 s, while the ninth could log in.

## Cause

`ClusterProbe` took `kUnauthorized` for an outage, and tried one account a second.

## Fix

After `kUnauthorized` it tries the next account at once, for one pass over the accounts. Meanwhile a success stays valid for 3 s.

## Cost

`/health` still fails if that search takes longer, or if all accounts are revoked, since no read then proves a quorum.

## Test

`gateway/revoked_accounts_fail_health`, which fails at `e5bb0ec`.
