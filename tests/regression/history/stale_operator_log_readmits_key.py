"""K1, KE1: `accept-loss` from an older copy of the operator's directory readmits a revoked key.

The copy is taken with the backup, as docs/guides/operations.md advises. Client 1 is revoked later.
All disks and the operator's machine are then lost. --control uses the current directory.
"""
import shutil

from cluster_harness import Cluster, run_checked
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 10, size=20)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    directory_copy = cluster.root / "copy"
    shutil.copytree(cluster.dir, directory_copy, ignore=shutil.ignore_patterns("data"))
    run_checked(cluster, "admin", "revoke-client", "--client", 1)
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
    start_memory_nodes(cluster, range(5))
    code, output, errors = cluster.run(
        "admin", "accept-loss", "--keep-unproven", dir=cluster.dir if IS_CONTROL else directory_copy
    )
    print(output + errors)
    if code != 0:
        finish(code == 1, f"expected a refusal or a locked-out key; got exit code {code}")
    commit_orders(cluster, 1, size=20)
    submit_code = cluster.submit(client=1)[0]
    has_warning = "warning" in errors
    finish(
        submit_code != 0 or has_warning,
        f"expected the revoked key to be refused, or a warning; got exit code {submit_code} from "
        f"submit, and the diagnostics {errors!r} from accept-loss",
    )
