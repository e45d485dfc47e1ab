"""A dead client's leased session must close within 15 s of commit activity (SE2).

Each disk write takes 500 ms, while ten live clients' 100 orders/s keep being acknowledged. Another
client's process is killed. With `--control` the disks have no added latency.
"""
import threading
import time

from cluster_harness import PIPE, Cluster, Process, wait_until
from stress_support import PollerLoad, start_memory_nodes_with_latency, use_tmpfs
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

WRITE_LATENCY_MS = 0 if IS_CONTROL else 500

expect_failure(is_timing_dependent=True)
expiry_times: list[float] = []


def record_expiries(process: Process) -> None:
    for line in process.stdout or ():
        if "lease_expired" in line:
            print(line.strip())
            expiry_times.append(time.monotonic())


use_tmpfs()
with Cluster(tuning={}) as cluster:
    flag_path = start_memory_nodes_with_latency(cluster, WRITE_LATENCY_MS)
    cluster.start_all()
    live_clients, dead_client = (
        PollerLoad(cluster, count, 1, "l", 100, process_count=1, first_id=first_id)
        for first_id, count in ((0, 10), (10, 1))
    )
    subscriber = cluster.spawn("tail", "--events", "--json", stdout=PIPE)
    threading.Thread(target=record_expiries, args=(subscriber,), daemon=True).start()
    if not (live_clients.wait_for_sessions() and dead_client.wait_for_sessions()):
        fail_setup("the sessions did not open")
    time.sleep(2)
    live_clients.start_orders()
    flag_path.touch()
    time.sleep(8)
    if expiry_times or not any(row["committed"] for row in live_clients.list_rows_since(0)):
        fail_setup("a lease expired before the kill, or no order was acknowledged")
    dead_client.processes[0].kill()
    kill_time = time.monotonic()
    close_seconds = wait_until(lambda: expiry_times, 90) or 90
    active_seconds = sum(row["committed"] > 0 for row in live_clients.list_rows_since(kill_time))
    finish(
        active_seconds <= 15,
        f"expected the close within 15 s of commit activity; got {close_seconds:.1f} s, of which "
        f"{active_seconds} s had acknowledgments, and term {cluster.status().get('term')}",
        is_within_ceiling=close_seconds < 80,
    )
