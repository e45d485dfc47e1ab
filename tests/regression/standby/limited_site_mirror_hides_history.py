"""BK4: `accept-loss` must keep the history that a readable archive holds, also at a promoted site.

The site's mirror has a size limit and a complete archive. The memory nodes never remove history,
and then all lose their disks. With --control the mirror has no limit.
"""
import shutil
import time
from pathlib import Path

from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE, describe_result, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 10))
    west.promote()
    west.wait_for_backfill()
    for node in NODES:
        cluster.kill(*node)

    archive = cluster.root / "archive"
    options: list[object] = ["--id", 0, "--host", "127.0.0.1", "--archive", archive]
    if not IS_CONTROL:
        options += ["--max-bytes", 4_000_000]
    # Release 0.4.0 lacks this flag. A limit of 1 GB or more does not need it.
    if "--force" in cluster.run("admin", "add-mirror", "--help")[1]:
        options.append("--force")
    run_checked(cluster, "admin", "add-mirror", *options)
    shutil.copy(cluster.dir / "cluster.toml", west.directory)
    west.kill_servers([("mirror", 0)])
    west.start_servers([("mirror", 0)])
    for _ in range(8):
        last_slot = commit_orders(cluster, 3000)
    wait_for_mirrored_slot(cluster, 0, last_slot)
    time.sleep(4)
    slots, errors = read_slots(cluster, 1, "--source", "memory-nodes")
    if len(slots) != last_slot:
        fail_setup(f"the memory nodes lack slots: {errors}")
    print(run_checked(cluster, "verify", "--archive", archive).strip())

    memory_nodes = west.list_servers("memory")
    west.kill_servers(memory_nodes)
    for path in [*west.directory.glob("data/memory-*"), *Path(cluster.shm).glob("*-memory-*")]:
        shutil.rmtree(path)
    west.start_servers(memory_nodes)
    wait_until(lambda: all(n["state"] != "down" for n in cluster.status()["memory_nodes"]), 20)
    result = cluster.run("admin", "accept-loss", timeout=90)
    print(describe_result(result))
    if result[0] != 0:
        finish(True, "expected all slots or a refusal; got a refusal")
    lost_ranges = [line for line in result[1].splitlines() if "lacks slots" in line]
    finish(not lost_ranges, f"expected all {last_slot} archived slots; got {lost_ranges}")
