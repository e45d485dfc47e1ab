"""A deposed leader keeps a dead ingress's bundle, and sequences its order whenever it next leads.

--control restarts no replica during the partition, so the ingress resends the bundle after the
repair.
"""
import time

from cluster_harness import NODES, wait_until
from fenceline import Client, OrderStatus
from network_cluster import NetworkCluster
from verdict import IS_CONTROL, fail_setup, finish

QUIET_SECONDS = 15
MAX_ATTEMPT_COUNT = 5
PAYLOAD = "BUY 100 stale"


def main() -> None:
    with NetworkCluster() as cluster:

        def transfer_leadership(replica: int) -> None:
            if cluster.run("admin", "transfer-leadership", "--to", replica)[0] != 0:
                fail_setup(f"transfer-leadership --to {replica} failed")

        def is_delivered() -> bool:
            code, output, errors = cluster.run("tail", "--no-follow")
            if code != 0:
                fail_setup(f"tail exited with {code}: {errors}")
            return PAYLOAD in output

        minority = [("replica", 2), ("replica", 1)]
        majority = [node for node in NODES if node not in minority]

        def submit_in_partition() -> OrderStatus:
            transfer_leadership(2)
            time.sleep(1)  # For 10 s after a transfer, client 1 keeps replica 1 as its ingress.
            links = [link for node in minority for link in cluster.list_links(node, peers=majority)]
            with Client(cluster.dir, client_id=1) as client:
                client.commit(b"first")
                cluster.drop_packets("partition", links)
                time.sleep(2.5)
                return client.commit(PAYLOAD.encode(), timeout=0.2).status

        def repair_partition() -> None:
            cluster.drop_packets("partition", [])
            if not wait_until(cluster.is_healthy, 10):
                fail_setup(f"the cluster did not recover: {cluster.states()}")

        cluster.create_network()
        cluster.start_all()
        cluster.submit()
        # On a busy machine, the client's proof of the log's time can expire before the order.
        for _ in range(MAX_ATTEMPT_COUNT):
            if (status := submit_in_partition()) is not OrderStatus.REFUSED:
                break
            repair_partition()
        if status is not OrderStatus.UNKNOWN:
            fail_setup(f"expected the outcome UNKNOWN, got {status}")
        if not IS_CONTROL:
            cluster.kill("replica", 1)
            cluster.start("replica", 1)
        # The deposed leader must redial a memory node before a third replica, or it writes the
        # bundle to its fenced epoch.
        replicas = [node for node in majority if node[0] == "replica"]
        cluster.drop_packets(
            "partition",
            [link for node in minority for link in cluster.list_links(node, peers=replicas)],
        )
        time.sleep(2.5)
        repair_time = time.monotonic()
        repair_partition()
        time.sleep(QUIET_SECONDS)
        if cluster.submit(count=10)[0] != 0:
            fail_setup("the cluster does not commit after the repair")
        was_delivered = is_delivered()
        transfer_leadership(2)
        cluster.submit()
        is_late = is_delivered() and not was_delivered
        actual = (
            f"delivery {time.monotonic() - repair_time:.0f} s after it, at the next "
            "transfer-leadership"
            if is_late
            else "delivery before the transfer"
            if was_delivered
            else "no delivery"
        )
        finish(
            not is_late,
            "expected the unknown order to be delivered soon after the repair or never, got "
            f"{actual}",
        )


if __name__ == "__main__":
    main()
