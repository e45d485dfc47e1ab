"""R7 (EN2): after an outage of all copies, each restart fails at max_unpublished_bytes.

The limit is 16 MiB, and 12,000 paced orders cause 48 MB of messages. With --control the copy runs
while they arrive.
"""
import time

from cluster_harness import Cluster, wait_until
from engine_support import read_engine_log, read_messages, start_engine
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 12_000
MAX_UNPUBLISHED_BYTES = 16 << 20

with Cluster() as cluster:
    cluster.start_all()
    engine = start_engine(cluster, "a", max_unpublished_bytes=MAX_UNPUBLISHED_BYTES)
    if not wait_until(lambda: "publishing after" in read_engine_log(cluster, "a"), 20):
        fail_setup("the engine did not start")
    if not IS_CONTROL:
        engine.terminate()
        engine.wait()
    with Client(cluster.dir, 1) as client:
        for _ in range(ORDER_COUNT // 100):
            client.commit_all([b"P 1 4000"] * 100)
            time.sleep(0.08)
    exit_codes = []
    for _ in range(3):
        if engine.poll() is not None:
            engine = start_engine(cluster, "a", max_unpublished_bytes=MAX_UNPUBLISHED_BYTES)
        wait_until(
            lambda: engine.poll() is not None or len(read_messages(cluster)) >= ORDER_COUNT, 30
        )
        if engine.poll() is None:
            break
        exit_codes.append(engine.returncode)
    message_count = len(read_messages(cluster))
    print(read_engine_log(cluster, "a")[-600:])
    finish(
        message_count == ORDER_COUNT and not exit_codes,
        f"expected {ORDER_COUNT} messages and no failure; got {message_count}, and the exit codes"
        f" {exit_codes}",
    )
