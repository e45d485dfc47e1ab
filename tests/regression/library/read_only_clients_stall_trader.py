"""RD4, CM7: read-only clients must not disturb the trader that has the same client identifier.

READER_COUNT read-only clients of identifier 0 each read twice a second while client 0 trades.
With --control, the readers use the identifiers 1 to READER_COUNT.
"""
import time

from cluster_harness import Cluster, get_script_command
from fenceline import Client, OrderStatus
from verdict import IS_CONTROL, fail_setup, fail_test, finish

READER_COUNT, TRADING_SECONDS, STALL_SECONDS = 40, 15, 0.4

with Cluster(clients=READER_COUNT + 1) as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0) as trader:
        reader_ids = range(1, READER_COUNT + 1) if IS_CONTROL else [0] * READER_COUNT
        readers = cluster.popen(
            [*get_script_command("read_periodically"), cluster.dir, *reader_ids]
        )
        latencies, end_time = [], time.monotonic() + TRADING_SECONDS
        while (start_time := time.monotonic()) < end_time:
            if trader.commit(b"BUY 1 100").status is not OrderStatus.COMMITTED:
                fail_test("expected every order to commit; got one that did not")
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.005)
    if readers.poll() is not None:
        fail_setup(f"the readers exited with {readers.returncode}")
    stalls = [latency for latency in latencies if latency > STALL_SECONDS]
    finish(
        len(stalls) < 3,
        f"expected fewer than 3 orders over {STALL_SECONDS} s; got {len(stalls)} of "
        f"{len(latencies)}, which waited {sum(stalls):.1f} of {TRADING_SECONDS} s in all; the "
        f"maximum was {max(latencies) * 1000:.0f} ms",
    )
