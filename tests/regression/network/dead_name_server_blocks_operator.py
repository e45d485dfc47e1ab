"""The first of two DNS servers stops answering. `status` and `admin` must still reach the healthy
cluster.
"""
import json

from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, fail_setup, finish

with NamespaceCluster(uses_names=True) as cluster:
    cluster.start_all()
    cluster.name_servers[0].is_silent = not IS_CONTROL
    if cluster.submit(client=1)[0] != 0:
        fail_setup("a new client cannot trade, so the second DNS server does not work")
    status_code, output, _ = cluster.run("status", "--json")
    status = json.loads(output or "{}")
    down_count = sum(
        node["state"] == "down"
        for key in ("replicas", "memory_nodes")
        for node in status.get(key, [])
    )
    revocation_code, _, error = cluster.run("admin", "revoke-client", "--client", 1)
    print("revoke-client:", error[:200])
    finish(
        status_code == 0 and down_count == 0 and revocation_code == 0,
        "expected status exit 0, 0 nodes down and revoke-client exit 0 on a cluster that trades; "
        f"got status exit {status_code}, {down_count} nodes down and revoke-client exit "
        f"{revocation_code}",
    )
