"""OP10: `restore` accepts the directory that an interrupted `backup` leaves behind.

`backup` gets SIGINT while it copies. With --control it completes, and the complete backup is
restored.
"""
import signal

from archive_helpers import start_paused_backup
from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders, erase_node, read_stream, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 12000, size=8000)
    backup = start_paused_backup(cluster, "backup", min_bytes=28 << 20)
    if not IS_CONTROL:
        backup.send_signal(signal.SIGINT)
    backup.send_signal(signal.SIGCONT)
    expected_code = 0 if IS_CONTROL else -signal.SIGINT
    if backup.wait() != expected_code:
        fail_setup(f"expected exit code {expected_code} from backup; got {backup.returncode}")
    (directory,) = cluster.root.glob("backup*")
    for node_id in range(5):
        erase_node(cluster, node_id)
    if not IS_CONTROL:
        code, _, errors = cluster.run("restore", "--id", 0, "--input", directory)
        finish(
            code == 1 and "unfinished backup" in errors,
            f"expected a refusal of the unfinished backup; got exit code {code} and {errors!r}",
        )
    for node_id in range(5):
        run_checked(cluster, "restore", "--id", node_id, "--input", directory)
    start_memory_nodes(cluster, range(5))
    run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    slot_count = len(read_stream(cluster)[1])
    finish(slot_count == last_slot, f"expected {last_slot} readable slots; got {slot_count}")
