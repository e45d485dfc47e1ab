"""P5, SU1: a subscriber that kept up with a load must catch up under it after a short pause.

The load is the main job: 300,000 orders/s of 64 bytes from 2,000 clients. The subscriber has a
round trip of 80 ms to the memory nodes, and no limit on its bandwidth. It is paused for 2 s. With
`--control`, it is not paused.
"""
import queue
import signal
import socket
import threading
import time
from contextlib import suppress

from cluster_harness import Cluster, get_program_path, run_checked
from link_proxy import LinkProxy, create_redirected_directory
from stress_support import PollerLoad, use_tmpfs
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ORDERS_PER_SECOND = 300_000
ROUND_TRIP_MS = 80
OBSERVATION_SECONDS = 20
FIRST_LISTEN_PORT = 15000

expect_failure(is_timing_dependent=True)


class DelayProxy(LinkProxy):
    """Adds ROUND_TRIP_MS to the round trip, all of it to the requests. It limits no rate."""

    def copy_bytes(
        self, source: socket.socket, destination: socket.socket, can_throttle: bool
    ) -> None:
        if not can_throttle:
            return super().copy_bytes(source, destination, False)
        chunks: queue.SimpleQueue[tuple[float, bytes] | None] = queue.SimpleQueue()

        def send_chunks() -> None:
            with suppress(OSError):
                while chunk := chunks.get():
                    time.sleep(max(chunk[0] - time.monotonic(), 0))
                    destination.sendall(chunk[1])
            self.shut_down_sockets([source, destination])

        threading.Thread(target=send_chunks, daemon=True).start()
        with suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + ROUND_TRIP_MS / 1000, data))
        chunks.put(None)


use_tmpfs()
with Cluster(clients=2000) as cluster:
    subscriber_program = get_program_path("many_subscribers")
    memory_ports = [cluster.base + 20 + index for index in range(5)]
    for listen_port, memory_port in enumerate(memory_ports, FIRST_LISTEN_PORT):
        DelayProxy(listen_port, memory_port)
    distant_directory = create_redirected_directory(
        cluster, "distant", memory_ports, FIRST_LISTEN_PORT
    )
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "1500MB")
    load = PollerLoad(cluster, 2000, 1000, "s", ORDERS_PER_SECOND)
    if not load.wait_for_sessions():
        fail_setup(f"the sessions did not open: {load.get_latest()}")
    progress_path = cluster.root / "progress"
    with open(progress_path, "w") as progress:
        subscriber = cluster.popen(
            [subscriber_program, distant_directory, 1, 0], stdout=progress
        )

    def measure_lag_seconds() -> float:
        last_slot: int = cluster.status()["last_slot"]
        next_slot = int(progress_path.read_text().split("\n")[-2].split()[0])
        return round(max(last_slot - next_slot, 0) / ORDERS_PER_SECOND, 1)

    time.sleep(1)
    load.start_orders()
    time.sleep(3)
    print(f"the subscriber lags by {measure_lag_seconds()} s before the pause")
    if not IS_CONTROL:
        subscriber.send_signal(signal.SIGSTOP)
        time.sleep(2)
        subscriber.send_signal(signal.SIGCONT)
    lags = []
    for _ in range(OBSERVATION_SECONDS // 2):
        time.sleep(2)
        lags.append(measure_lag_seconds())
    history_bytes = [
        cluster.metrics("memory", index)["served_history_bytes_total"] for index in range(5)
    ]
    print(f"history served, in MB: {[round(count / 1e6) for count in history_bytes]}")
    finish(
        lags[-1] <= 1,
        f"expected a lag of at most 1 s after {OBSERVATION_SECONDS} s; got these "
        f"lags in seconds, 2 s apart: {lags}",
        is_within_ceiling=lags[-1] < 15,
    )
