"""EN2: a paused copy's own messages make retention remove its position, and it never starts again.

24,000 orders cause 96 MB of messages, and retention keeps 16 MiB. After a failure, the operator
restarts the copy with the default limit. With --control the first start has that limit.
"""
import time

from cluster_harness import SMALL, Cluster, wait_until
from engine_support import read_engine_log, start_engine
from fenceline import Client
from gateway_support import run_admin
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ORDER_COUNT = 24_000

expect_failure(is_timing_dependent=True)

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    run_admin(cluster, "set-retention", "--max-bytes", 16 << 20, "--force")
    engine = start_engine(cluster, "a")
    if not wait_until(lambda: "publishing after" in read_engine_log(cluster, "a"), 20):
        fail_setup("the engine did not start")
    engine.terminate()
    engine.wait()
    with Client(cluster.dir, 1) as client:
        for _ in range(ORDER_COUNT // 100):
            client.commit_all([b"P 1 4000"] * 100)
            time.sleep(0.02)
    exit_codes = []
    for max_bytes in (1 << 30 if IS_CONTROL else 20 << 20, 1 << 30):
        engine = start_engine(cluster, "a", max_unpublished_bytes=max_bytes)
        wait_until(lambda: engine.poll() is not None, 6)
        exit_codes.append(engine.poll())
        if engine.poll() is None:
            break
    print(read_engine_log(cluster, "a")[-500:])
    finish(
        exit_codes[-1] is None,
        f"expected a running copy after at most one restart; got the exit codes {exit_codes}",
        is_within_ceiling="retention" in read_engine_log(cluster, "a").lower(),
    )
