"""An unplanned promotion keeps the orders that two surviving memory nodes of five prove decided.

The standby's mirror misses 100 acknowledged orders. With --control it misses none, and no node
survives.
"""
import re
import shutil
from pathlib import Path

from cluster_harness import NODES, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from standby_site import StandbySite, read_orders, require_prefix, wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish

SURVIVORS = [] if IS_CONTROL else [("memory", 3), ("memory", 4)]


def make_survivor_directory(cluster: Cluster) -> Path:
    """Returns a cluster directory without data, with wrong ports for memory-0 to memory-2."""
    directory = cluster.root / "survivors"
    shutil.copytree(cluster.dir / "keys", directory / "keys")
    config_text = re.sub(
        r"(\[\[memory_nodes\]\].*?\nport = )(\d+)",
        lambda match: f"{match[1]}{int(match[2]) + 1000}",
        (cluster.dir / "cluster.toml").read_text(),
        count=3,
        flags=re.S,
    )
    (directory / "cluster.toml").write_text(config_text)
    return directory


def wait_for_decision_on_survivors(cluster: Cluster, slot: int) -> None:
    directory = make_survivor_directory(cluster)
    arguments = ("inspect", "--from", slot)
    if not wait_until(lambda: "decided" in cluster.run(*arguments, dir=directory)[1].split(), 60):
        fail_setup(f"slot {slot} is not decided: {cluster.run(*arguments, dir=directory)}")


with Cluster() as cluster:
    cluster.start_all()
    site = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    site.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    stopped_mirrors = [] if IS_CONTROL else site.list_servers("mirror")
    site.kill_servers(stopped_mirrors)
    last_slot = commit_orders(cluster, 100, size=10)
    if IS_CONTROL:
        wait_for_mirrored_slot(cluster, 0, last_slot)
    else:
        wait_for_decision_on_survivors(cluster, last_slot)
    orders = read_orders(cluster)
    for node in NODES:
        if node not in SURVIVORS:
            cluster.kill(*node)
    site.start_servers(stopped_mirrors)
    site.wait_for_mirrors("disconnected")

    # A survivor that misses the command's status timeout is not sealed, so the fence is refused.
    print(cluster.run(*site.get_promote_arguments("--old-site-is-stopped"), timeout=90))
    # After a success, the repetition only prints the report.
    site.promote("--old-site-is-stopped")
    kept_orders = read_orders(cluster)
    require_prefix(orders, kept_orders)
    site.wait_for_backfill()
    run_checked(cluster, "verify")
    finish(len(kept_orders) == 200, f"expected 200 acknowledged orders; got {len(kept_orders)}")
