"""H5 (EN2): one malformed order raises in a Python application, and stops every copy at each start.

With --control the order is well-formed.
"""
import re

from cluster_harness import Cluster, wait_until
from engine_support import read_engine_log, read_messages, start_engine
from fenceline import Client
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    engines = {name: start_engine(cluster, name) for name in "ab"}
    with Client(cluster.dir, 1) as client:
        client.commit(b"N 1 B 100 1 600000")
        if not wait_until(lambda: len(read_messages(cluster)) == 1, 20):
            fail_setup("the engine did not publish")
        client.commit(b"N 2 B 100 1 600000" if IS_CONTROL else b"N 2 B 1O0 1 600000")
    exit_count = 0
    for _ in range(2):
        wait_until(lambda: all(engine.poll() is not None for engine in engines.values()), 4)
        for name, engine in engines.items():
            if engine.poll() is not None:
                exit_count += 1
                engines[name] = start_engine(cluster, name)
    with Client(cluster.dir, 2) as client:
        client.commit(b"N 3 B 90 1 600000")
    has_answer = wait_until(
        lambda: any(text.startswith(b"ACCEPTED 3 ") for text in read_messages(cluster)), 8
    )
    print(read_engine_log(cluster, "a")[-200:])
    finish(
        has_answer,
        f"expected an answer to another member's later order; got answer={bool(has_answer)} and"
        f" {exit_count} exits of copies",
        is_within_ceiling=re.search(r"\d, an order of client 1\.", read_engine_log(cluster, "a")),
    )
