# A revoked member was told that the cluster is unavailable

Found by an independent tester (a model) of the clients and the gateway.

## How it showed

With one replica down, 4 of 15 revoked accounts got Login Rejected `S` instead of `A`.

## Cause

The gateway used the latest connection error, which was that of the dead replica if it was dialled last.

## Fix

That of [B16](bug-b16-valid-key-reported-as-revoked.md): the error is `kUnauthorized` exactly if f + 1 replicas have
refused the key.

## Cost

None.

## Tests

`gateway/revoked_login_rejected_as_outage`.
