"""A backup of the only surviving disk must keep an order that this disk cannot prove committed.

The other disks may have stored the order too, so it may have been acknowledged. `accept-loss` must
ask about it after the restore. With --control the survivor is used without a backup.
"""
from cluster_harness import Cluster, run_checked
from fenceline import Client
from refused_order import PAYLOAD, submit_during_outage
from restore_helpers import erase_node, parse_loss_report, read_stream, start_memory_nodes
from verdict import IS_CONTROL, fail_setup, finish

for _ in range(6):
    with Cluster() as cluster:
        cluster.start_all()
        client = Client(cluster.dir, client_id=1)
        client.commit(b"first")
        has_tail = submit_during_outage(cluster, client)
        client.close()
        if not has_tail:
            continue
        for node_id in range(1, 5):
            erase_node(cluster, node_id)
        if not IS_CONTROL:
            backup = cluster.root / "backup"
            run_checked(cluster, "backup", "--offline", "--output", backup, "--allow-incomplete")
            erase_node(cluster, 0)
            run_checked(cluster, "restore", "--id", 0, "--input", backup)
        start_memory_nodes(cluster, range(5))
        for replica_id in range(5):
            cluster.start("replica", replica_id)
        exit_code, output, errors = cluster.run("admin", "accept-loss")
        if exit_code != 1 or PAYLOAD not in output + errors:
            finish(False, f"expected the order to be listed; got {exit_code}: {output}{errors}")
        report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
        if "are not proven committed" not in report:
            finish(False, f"expected a warning about the kept order; got {report}")
        orders = read_stream(cluster, 1, parse_loss_report(report)[0])[1]
        payloads = [order["payload"] for order in orders]
        finish(payloads == ["first", PAYLOAD], f"expected both orders; got {payloads}")
fail_setup("the order never reached exactly two memory nodes")
