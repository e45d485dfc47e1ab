"""BK4: the history that `accept-loss` keeps must reach the memory nodes of a promoted site.

The site's mirror is replaced by another. As `add-mirror` says, the nodes do not get the new
cluster.toml. They lose their disks and are restored from a backup, and the mirror holds the later
orders. With --control the nodes have the new file.
"""
import shutil
from pathlib import Path

from cluster_harness import NODES, SMALL, Cluster, get_memory_states, run_checked, wait_until
from promotion_support import SMALL_SITE, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100))
    west.promote()
    west.wait_for_backfill()
    for node in NODES:
        cluster.kill(*node)
    node_config = (west.directory / "cluster.toml").read_text()

    print(run_checked(cluster, "admin", "add-mirror", "--id", 1, "--host", "127.0.0.1").strip())
    mirror_host = cluster.root / "mirror-host"
    shutil.copytree(west.directory, mirror_host, ignore=shutil.ignore_patterns("data", "bundles"))
    cluster.start("mirror", 1, dir=mirror_host)
    run_checked(cluster, "admin", "remove-mirror", "--id", 0)
    west.kill_servers([("mirror", 0)])
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    last_slot = commit_orders(cluster, 6000)
    wait_for_mirrored_slot(cluster, 1, last_slot)

    memory_nodes = west.list_servers("memory")
    west.kill_servers(memory_nodes)
    for path in [*west.directory.glob("data/memory-*"), *Path(cluster.shm).glob("*-memory-*")]:
        shutil.rmtree(path)
    if not IS_CONTROL:
        (west.directory / "cluster.toml").write_text(node_config)
    for _, index in memory_nodes:
        source = ("--input", cluster.root / "backup")
        run_checked(cluster, "restore", "--id", index, *source, dir=west.directory)
    west.start_servers(memory_nodes)
    wait_until(lambda: "down" not in get_memory_states(cluster), 20)
    print(run_checked(cluster, "admin", "accept-loss").splitlines()[0])
    commit_orders(cluster, 1, client=1)
    wait_until(lambda: set(get_memory_states(cluster)) == {"healthy"}, 20)
    states = get_memory_states(cluster)
    slots = read_slots(cluster, 1, "--source", "memory-nodes")[0]
    finish(
        len(slots) > last_slot,
        f"expected {last_slot + 1} slots from healthy nodes; got {len(slots)} from {states}",
    )
