Superseded by [gateway-logins.md](gateway-logins.md).

# A proxy acknowledged the probe of an abandoned login

Found by an independent tester (a model) who tried to break the fixes of the clients and the gateway.

## How it showed

A gateway behind a proxy regained the cluster's network 2 s before the member's. An abandoned login committed its 3 orders again.

## Cause

The [probe](bug-isolated-gateway-revives-old-login.md) reaches only the proxy's TCP.

## Fix

The [rejection of delayed logins](bug-revived-login-repeats-orders.md), which the tested build lacked, covers it.

## Cost

None beyond that fix.

## Tests

`gateway/proxy_acknowledges_login_probe`, which fails at `1f4fde6`.
