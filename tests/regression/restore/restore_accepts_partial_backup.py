"""OP10: `restore` accepts the directory that an interrupted `backup` leaves behind.

`backup` gets SIGINT while it copies. With --control it completes, and the complete backup is
restored.
"""
import signal

from cluster_harness import NULL, SMALL, Cluster, wait_until
from restore_helpers import commit_orders, erase_node, read_stream, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 12000, size=8000)
    backup = cluster.spawn("backup", "--output", cluster.root / "backup", stdout=NULL, stderr=NULL)
    if not IS_CONTROL:
        if not wait_until(lambda: len(list(cluster.root.glob("backup.partial-*/*.seg"))) > 8, 20):
            fail_setup("the backup did not start copying")
        backup.send_signal(signal.SIGINT)
    backup.wait()
    directories = list(cluster.root.glob("backup*"))
    if not directories:
        finish(True, "expected no restorable directory; got none")
    for node_id in range(5):
        erase_node(cluster, node_id)
    for node_id in range(5):
        code, output, errors = cluster.run("restore", "--id", node_id, "--input", directories[0])
        if code != 0:
            finish(not IS_CONTROL, f"expected a refusal of an incomplete backup only; got {errors}")
    print(f"restore --input {directories[0].name}: {output.strip()}")
    start_memory_nodes(cluster, range(5))
    code, output, errors = cluster.run("admin", "accept-loss")
    print(output.strip(), errors)
    slot_count = len(read_stream(cluster)[1])
    finish(
        slot_count == last_slot,
        f"expected a refusal, or all {last_slot} slots; got exit 0 from restore and {slot_count} "
        "readable slots",
    )
