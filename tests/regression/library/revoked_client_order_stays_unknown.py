"""O7, CL1: each accepted order gets a final outcome before the client closes.

The client's route to the replicas fails just after it has sent an order. The operator revokes its
key, and the route returns 3 s later. With --control the key is not revoked.
"""
import signal
import time

from cluster_harness import STABLE, Cluster, run_checked
from fenceline import Client, FencelineError, OrderOutcome, OrderStatus
from link_proxy import create_proxied_directory, list_client_ports
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster(tuning=STABLE) as cluster:
    cluster.start_all()
    directory, proxies = create_proxied_directory(
        cluster, "member", list_client_ports(cluster), 15000
    )
    outcomes: list[OrderOutcome] = []
    client = Client(directory, 1, on_outcome=outcomes.append)
    client.commit(b"first")
    outcomes.clear()
    # The pause of a memory majority delays the acknowledgment until the route has failed.
    memory_nodes = [cluster.nodes["memory", node_id] for node_id in range(3)]
    for node in memory_nodes:
        node.send_signal(signal.SIGSTOP)
    client.submit(b"second")
    time.sleep(0.1)
    for proxy in proxies:
        proxy.set_cut(True)
    for node in memory_nodes:
        node.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    if not IS_CONTROL:
        run_checked(cluster, "admin", "revoke-client", "--client", 1)
    time.sleep(3)
    for proxy in proxies:
        proxy.set_cut(False)
    try:
        client.flush(timeout=20)
    except FencelineError as error:
        print(error.message)
    client.close()
    is_delivered = "second" in run_checked(cluster, "tail", "--no-follow")
    expected_status = OrderStatus.COMMITTED if is_delivered else OrderStatus.REFUSED
    statuses = [outcome.status.name for outcome in outcomes]
    finish(
        statuses[-1:] == [expected_status.name],
        f"expected the final outcome {expected_status.name}; got {statuses}",
        is_within_ceiling=statuses == ["UNKNOWN"],
    )
