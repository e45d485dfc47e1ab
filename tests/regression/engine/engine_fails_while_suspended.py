"""H5 (EN2): all copies exit at max_unpublished_bytes (4 MiB here) while their client is suspended.

With --control the client is not suspended.
"""
import time

from cluster_harness import Cluster, run_checked, wait_until
from engine_support import read_engine_log, read_messages, start_engine
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 3000

with Cluster() as cluster:
    cluster.start_all()
    engines = [start_engine(cluster, name, max_unpublished_bytes=4 << 20) for name in "ab"]
    if not wait_until(
        lambda: "publishing after" in read_engine_log(cluster, "a") + read_engine_log(cluster, "b"),
        20,
    ):
        fail_setup("no copy publishes")
    if not IS_CONTROL:
        run_checked(cluster, "admin", "suspend-client", "--client", 9)
    with Client(cluster.dir, 1) as client:
        for _ in range(ORDER_COUNT // 50):
            client.commit_all([b"P 1 2000"] * 50)
            time.sleep(0.08)
    if not IS_CONTROL:
        run_checked(cluster, "admin", "resume-client", "--client", 9)
    wait_until(lambda: len(read_messages(cluster)) >= ORDER_COUNT, 15)
    message_count, exit_codes = len(read_messages(cluster)), [engine.poll() for engine in engines]
    print(read_engine_log(cluster, "a")[-300:])
    finish(
        message_count == ORDER_COUNT,
        f"expected {ORDER_COUNT} messages after the resumption; got {message_count}, and the exit"
        f" codes {exit_codes}",
    )
