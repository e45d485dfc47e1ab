"""ST3, BK2: `restore` fills the mount point of an unmounted data volume, and the node starts on it.

After a power cut, four disks are lost, and the intact volume of memory-0 is not mounted. `restore`
is run on every host whose directory is empty. --control mounts that volume.
"""
import subprocess

from cluster_harness import NODES, SMALL, Cluster, get_data_directory, run_checked
from restore_helpers import (
    commit_orders, erase_node, parse_loss_report, remove_runtime_directory, start_memory_nodes,
    wait_for_stored_slot,
)
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    data_directory, volume = get_data_directory(cluster, 0), cluster.root / "volume"
    backup = cluster.root / "backup"
    data_directory.rename(volume)
    data_directory.mkdir()
    mount_command = ["mount", "--bind", str(volume), str(data_directory)]
    subprocess.run(mount_command, check=True)
    try:
        cluster.start_all()
        commit_orders(cluster, 100)
        run_checked(cluster, "backup", "--output", backup)
        last_slot = commit_orders(cluster, 500)
        wait_for_stored_slot(cluster, range(5), last_slot)
        for node in NODES:
            cluster.kill(*node)
        remove_runtime_directory(cluster, 0)
        for node_id in range(1, 5):
            erase_node(cluster, node_id)
            run_checked(cluster, "restore", "--id", node_id, "--input", backup)
        if not IS_CONTROL:
            subprocess.run(["umount", data_directory], check=True)
        code, output, errors = cluster.run("restore", "--id", 0, "--input", backup)
        print(output + errors)
        if code != 0 and not IS_CONTROL:
            subprocess.run(mount_command, check=True)
        start_memory_nodes(cluster, range(5))
        report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
        print("memory-0.volume:", repr((cluster.dir / "memory-0.volume").read_text()))
    finally:
        subprocess.run(["umount", "--lazy", "--quiet", data_directory])
    kept_slot = parse_loss_report(report)[1]
    finish(
        code == 1 and kept_slot == last_slot,
        f"expected exit code 1 from restore of memory-0, and {last_slot} kept slots; got exit code "
        f"{code} and {kept_slot} kept slots",
    )
