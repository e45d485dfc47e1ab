"""Memory nodes must keep the disks of release 0.3.0 unchanged while the operator can go back.

Stand-ins answer the handshake as that release does. The operator restarts one node after another
with this release, and then stops the rest.
"""
import socket
import threading
import time
from pathlib import Path

from cluster_harness import NODES, get_memory_states, wait_until
from release_fixture import ReleaseCluster
from verdict import fail_test, finish

# A fatal TLS alert with the description no_application_protocol.
VERSION_ALERT = bytes.fromhex("15030300020278")


class EarlierNode:
    def __init__(self, port: int) -> None:
        self.listener = socket.create_server(("127.0.0.1", port))
        self.thread = threading.Thread(target=self.refuse_handshakes, daemon=True)
        self.thread.start()

    def refuse_handshakes(self) -> None:
        while True:
            try:
                connection = self.listener.accept()[0]
            except OSError:
                return
            with connection:
                try:
                    connection.recv(4096)
                    connection.sendall(VERSION_ALERT)
                except OSError:
                    pass

    def stop_listening(self) -> None:
        self.listener.shutdown(socket.SHUT_RDWR)
        self.thread.join()
        self.listener.close()


with ReleaseCluster() as cluster:

    def read_stored_files() -> dict[Path, bytes]:
        paths = [*(cluster.dir / "data").rglob("*"), *Path(cluster.shm).rglob("*")]
        return {path: path.read_bytes() for path in paths if path.is_file()}

    def expect_pending_upgrade(node_count: int, obstacle: str) -> None:
        def has_reported_obstacle(index: int) -> bool:
            return f"stays unchanged while {obstacle}" in cluster.log("memory", index)

        wait_until(lambda: all(map(has_reported_obstacle, range(node_count))), 10)
        time.sleep(1)
        if read_stored_files() != original_files:
            fail_test(f"expected unchanged disks while {obstacle}")
        states = get_memory_states(cluster)[:node_count]
        if states != ["unmigrated"] * node_count or not has_reported_obstacle(0):
            fail_test(f"expected a report that {obstacle}; got {states} {cluster.log('memory', 0)}")

    def start_earlier_node(kind: str, index: int) -> EarlierNode:
        table = "replicas" if kind == "replica" else "memory_nodes"
        return EarlierNode(cluster.config[table][index]["port"])

    original_files = read_stored_files()
    cluster.start("memory", 0)
    expect_pending_upgrade(1, "only 1 of the 3 memory nodes")
    earlier_nodes = {node: start_earlier_node(*node) for node in NODES[1:]}
    expect_pending_upgrade(1, "that release runs on replica-0, replica-1")

    for node in NODES[1:-1]:
        if node != ("memory", 4):
            earlier_nodes.pop(node).stop_listening()
            cluster.start(*node)
    earlier_nodes.pop(("memory", 4)).stop_listening()
    expect_pending_upgrade(4, "that release runs on replica-4. To upgrade")

    earlier_nodes.pop(("replica", 4)).stop_listening()
    result = cluster.submit(timeout=20)
    # Memory node 4 joins a cluster that has been converted.
    cluster.start_all()
    log_format = cluster.status()["format"]
    finish(result[0] == 0 and log_format >= 7, f"expected trading; got {result}, {log_format=}")
