# C10: a running gateway forgot the nodes' new hosts

**Found by** independent testers (models) of the gateway and of the operator's commands.

**How it showed.** After the nodes got new hosts, open sessions traded, but every new login was rejected while `/health` was 200.

**Cause.** Each `Client` and `Subscriber` started from the `cluster.toml` that its `Cluster` had loaded, and shared nothing that it learned.
A subscriber also returned to that file at a new history generation.

**Fix.** `Cluster` keeps the latest verified entry of each node in a `LatestConfig`. Clients and subscribers record what they learn of
both kinds of node, and each new client, subscriber or stream starts from it. It has no lock, which a forked child could inherit while held.

**Cost.** One copy of the cluster file in memory for each move or replacement. A `Cluster` with no client or subscriber learns nothing;
the gateway always has its health probe or its index.

**Tests.** `admin/gateway_forgets_new_hosts`, `gateway/new_logins_fail_after_replica_moves` and `LatestConfigTest.*`.
