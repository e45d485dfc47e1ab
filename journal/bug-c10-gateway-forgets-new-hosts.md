# C10: a running gateway forgets the nodes' new hosts (open)

Found by independent testers (models) of the gateway and of the operator's commands.

## How it showed

After the nodes got new hosts, open sessions traded, but every new login was rejected while `/health` was 200.

## Cause

Each `Client` and `Subscriber` starts from the `cluster.toml` that its `Cluster` loaded. What one learns is not shared.

## Fix

None attempted yet. The plan: `Cluster` keeps the latest verified entry of each node, and new clients and subscribers
start from those.

## Tests

`admin/gateway_forgets_new_hosts` and `gateway/new_logins_fail_after_replica_moves` are expected to fail.
