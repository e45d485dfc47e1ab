"""AR3: `verify --archive` exits 0 although `restore` fails on the damaged object generations/0.

The archive spans two generations. --control damages the object of the later generation instead.
"""
from archive_helpers import start_archiving_mirror, wait_for_archived_slot
from cluster_harness import Cluster, run_checked
from restore_helpers import (
    commit_orders, corrupt_segment, erase_node, parse_loss_report, start_memory_nodes,
)
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    archive = cluster.root / "archive"
    start_archiving_mirror(cluster, 0, archive)
    target_slot = commit_orders(cluster, 100)
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100), 20)
    for node_id in (2, 3, 4):
        erase_node(cluster, node_id)
    start_memory_nodes(cluster, (2, 3, 4))
    generation = parse_loss_report(run_checked(cluster, "admin", "accept-loss"))[0]
    wait_for_archived_slot(cluster, archive, commit_orders(cluster, 100), 20)
    cluster.kill("mirror", 0)

    corrupt_segment(archive / "generations" / str(generation if IS_CONTROL else 0), 20, size=1)
    verify_code, output, errors = cluster.run("verify", "--archive", archive)
    print("verify:", output + errors)
    erase_node(cluster, 0)
    arguments = ("restore", "--id", 0, "--input", archive, "--to-slot", target_slot)
    restore_code, output, errors = cluster.run(*arguments)
    print("restore:", output + errors)
    finish(
        verify_code == 1,
        f"expected exit code 1 from verify; got {verify_code}, and {restore_code} from restore",
    )
