"""`status` on a consumer's host must skip a revoked key file, and name a revocation as such."""
import json
import shutil

from cluster_harness import Cluster, CommandResult, run_checked, wait_until
from verdict import finish

with Cluster() as cluster:
    cluster.start_all()
    for name in ("risk1", "risk2"):
        run_checked(cluster, "admin", "add-subscriber", "--name", name)
    run_checked(cluster, "admin", "revoke-subscriber", "--name", "risk1")
    host = cluster.root / "host"
    (host / "keys").mkdir(parents=True)
    shutil.copy(cluster.dir / "cluster.toml", host)

    def read_status() -> CommandResult:
        return cluster.run("status", "--json", dir=host)

    shutil.copy(cluster.dir / "keys/subscriber-risk1.key", host / "keys")
    is_reported = wait_until(lambda: "has revoked the key" in read_status()[2], 60)
    shutil.copy(cluster.dir / "keys/subscriber-risk2.key", host / "keys")
    is_committing = wait_until(lambda: json.loads(read_status()[1] or "{}").get("committing"), 60)
    finish(
        bool(is_reported and is_committing),
        f"revocation reported: {bool(is_reported)}; status with both keys: {read_status()[2]!r}",
    )
