"""ST5, P5: after any restore, a full archiving mirror ignores a lowered limit, and trading stops.

The mirror's --max-bytes exceeds its disk, so it fills, and its hold then fills the nodes' disks.
The operator lowers the limit and restarts the mirror. --control stays in generation 0.
"""
import subprocess
import time

from cluster_harness import SMALL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders, erase_node, start_memory_nodes
from storage_faults import MIB, SizedDisks, stop_node
from verdict import IS_CONTROL, fail_setup, finish


def configure_mirror(cluster: Cluster, max_bytes: int) -> None:
    options = ["--host", "127.0.0.1", "--archive", cluster.root / "archive", "--force"]
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--max-bytes", max_bytes, *options)


with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, dict.fromkeys(range(5), 60 * MIB)):
    cluster.start_all()
    commit_orders(cluster, 100)
    if not IS_CONTROL:
        run_checked(cluster, "backup", "--output", cluster.root / "backup")
        for node_id in range(5):
            erase_node(cluster, node_id)
        for node_id in range(5):
            run_checked(cluster, "restore", "--id", node_id, "--input", cluster.root / "backup")
        start_memory_nodes(cluster, range(5))
        run_checked(cluster, "admin", "accept-loss", timeout=90)
        cluster.start_all()
    mirror_directory = cluster.dir / "data" / "mirror-0"
    mirror_directory.mkdir(mode=0o700)
    size_option = f"size={60 * MIB}"
    subprocess.run(["mount", "-t", "tmpfs", "-o", size_option, "t", mirror_directory], check=True)
    try:
        configure_mirror(cluster, 1000 * MIB)
        cluster.start("mirror", 0)
        run_checked(cluster, "admin", "set-retention", "--max-bytes", 8 * MIB, "--force")
        for _ in range(60):
            if cluster.submit(500, size=8000, timeout=4)[0] != 0:
                break
            time.sleep(0.3)
        if get_memory_states(cluster).count("disk_full") < 3:
            fail_setup(f"expected full disks; got {cluster.run('status')[1]}")
        configure_mirror(cluster, 8 * MIB)
        stop_node(cluster, "mirror", 0)
        cluster.start("mirror", 0)
        delay = wait_until(lambda: cluster.submit(client=1, timeout=2)[0] == 0, 30)
        print(cluster.run("status")[1] + cluster.log("mirror", 0)[-600:])
    finally:
        subprocess.run(["umount", "-l", mirror_directory], check=True)
    finish(
        delay is not None,
        "expected trading to resume within 30 s of the mirror's restart with a limit that fits; "
        f"got {'no commit' if delay is None else f'a commit after {delay} s'}",
    )
