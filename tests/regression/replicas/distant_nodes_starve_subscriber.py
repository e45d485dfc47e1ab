"""A subscriber with a cut link must get every order, also if the memory nodes are distant.

The faults are those of core/subscriber_stalls_on_backup_path. Proxies add 130 ms to the round trip
between each replica and each memory node. --control adds 60 ms.
"""
import json
import queue
import socket
import threading
import time
from unittest import mock

import link_proxy
from cluster_harness import PIPE, Cluster, wait_until
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

DELAY_SECONDS = 0.06 if IS_CONTROL else 0.13
acknowledgment_times: dict[int, float] = {}
delivery_times: dict[int, float] = {}


class DelayProxy(link_proxy.LinkProxy):
    delay_seconds = 0.0

    def copy_bytes(
        self, source: socket.socket, destination: socket.socket, is_request: bool
    ) -> None:
        chunks: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()

        def send_chunks() -> None:
            try:
                while chunk := chunks.get():
                    time.sleep(max(chunk[0] - time.monotonic(), 0))
                    destination.sendall(chunk[1])
            except OSError:
                pass
            self.shut_down_sockets([source, destination])

        threading.Thread(target=send_chunks, daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + self.delay_seconds * is_request, data))
        except OSError:
            pass
        chunks.put(None)


def commit_orders(client: Client, seconds: float) -> None:
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        if not (slot := client.commit(b"order", timeout=10).slot):
            fail_setup("an order was not acknowledged in 10 s")
        acknowledgment_times[slot] = time.monotonic()
        client.poll(0.02)


def record_deliveries() -> None:
    for line in subscriber.stdout or ():
        delivery_times[json.loads(line)["slot"]] = time.monotonic()


with mock.patch.object(link_proxy, "LinkProxy", DelayProxy), Cluster() as cluster:
    directories, proxies = zip(
        *(
            link_proxy.create_proxied_directory(
                cluster,
                f"process-{index}",
                range(cluster.base + 20, cluster.base + 25),
                cluster.base + 60 + 5 * index,
            )
            for index in range(6)
        )
    )
    for replica in range(5):
        cluster.start("replica", replica, dir=directories[replica])
    cluster.start_all()
    subscriber = cluster.spawn("tail", "--json", dir=directories[5], stdout=PIPE)
    threading.Thread(target=record_deliveries, daemon=True).start()
    for proxy in sum(proxies[:5], []):
        proxy.delay_seconds = DELAY_SECONDS
    with Client(cluster.dir, 0) as client:
        commit_orders(client, 6)
        leader = cluster.status()["leader"]
        for proxy in proxies[leader][3:]:
            proxy.set_cut(True)
        commit_orders(client, 5)
        if not wait_until(lambda: len(delivery_times) == len(acknowledgment_times), 5):
            fail_setup("the subscriber lagged before its link was cut")
        proxies[5][0].set_cut(True)
        commit_orders(client, 15)
    wait_until(lambda: len(delivery_times) == len(acknowledgment_times), 5)
    status = cluster.status()
    print(
        f"cut replica {leader};",
        {key: status.get(key) for key in ("leader", "term", "path", "committing")},
    )
    longest_wait = max(
        delivery_times.get(slot, time.monotonic()) - start
        for slot, start in acknowledgment_times.items()
    )
    finish(
        longest_wait < 5,
        f"expected each of {len(acknowledgment_times)} acknowledged orders at the subscriber "
        f"within 5 s, got {len(delivery_times)} orders and a wait of {longest_wait:.1f} s",
    )
