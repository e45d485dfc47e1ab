"""`restore --to-slot` and `accept-loss` must give up every later order, also after a resize.

A promotion shrinks the cluster from 5 + 5 to 3 + 3 nodes, and the operator then goes back to a
slot that was committed on the backup path before it. In the control, the standby has 5 + 5 nodes.
"""
import shutil

from archive_helpers import export_rows, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import (
    NODES, SMALL, STABLE, Cluster, get_memory_states, run_checked, wait_until,
)
from restore_helpers import commit_orders, remove_runtime_directory
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, finish

NODE_COUNT = 5 if IS_CONTROL else 3

with Cluster(tuning={**SMALL, **STABLE}) as cluster:
    archive = cluster.root / "archive"
    cluster.start_all()
    start_archiving_mirror(cluster, 0, archive)
    site = StandbySite(
        cluster, "west", "--replicas", NODE_COUNT, "--memory-nodes", NODE_COUNT, "--mirrors", 1
    )
    site.start_all()
    # With three memory nodes, the log stays on the backup path.
    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    commit_orders(cluster, 1300)
    if cluster.status().get("path") != "backup":
        fail_setup("the log is not on the backup path")
    end_slot = commit_orders(cluster, 10, size=20)
    wait_for_archived_slot(
        cluster, archive, commit_orders(cluster, 200, size=20, prefix="erroneous"), 30
    )
    cluster.kill("mirror", 0)
    site.promote()
    for node in NODES:
        cluster.kill(*node)
    site.wait_for_backfill()
    shutil.copy(cluster.dir / "cluster.toml", site.directory / "cluster.toml")

    site.kill_servers(site.servers)
    shutil.rmtree(site.directory / "data")
    for node_id in range(NODE_COUNT):
        remove_runtime_directory(cluster, node_id)
        output = run_checked(
            cluster, "restore", "--id", node_id, "--input", archive, "--to-slot", end_slot
        )
    if f"through slot {end_slot}," not in output:
        fail_setup(output)
    site.start_servers(site.list_servers("memory") + site.list_servers("replica"))
    if not wait_until(lambda: "down" not in (get_memory_states(cluster) or ["down"]), 20):
        fail_setup(f"the memory nodes did not start: {cluster.states()}")
    exit_code, output, errors = cluster.run("admin", "accept-loss", timeout=60)
    if exit_code != 0:
        finish(
            False,
            f"expected accept-loss to keep {end_slot} slots; got exit code {exit_code}:"
            f" {errors[-300:]!r}",
        )
    next_slot = commit_orders(cluster, 1)
    erroneous_count = sum(row["payload"].startswith("erroneous") for row in export_rows(cluster))
    finish(
        erroneous_count == 0 and next_slot == end_slot + 1,
        f"expected {end_slot} kept slots and no later order; got {next_slot - 1} kept slots with "
        f"{erroneous_count} later orders, and the report {output.splitlines()[0][:70]!r}",
    )
