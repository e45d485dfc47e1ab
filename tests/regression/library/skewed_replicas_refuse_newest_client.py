"""CL8: a new connection closes the old session, and never the reverse.

One host, whose clock is 1 s behind, opens and closes sessions sequentially, for 15 s. The replicas'
clocks are 15 ms apart. With --control, they are equal.
"""
import glob
import time

from cluster_harness import Cluster
from fenceline import Client, FencelineError
from verdict import IS_CONTROL, finish

FAKETIME_LIBRARY = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]

with Cluster() as cluster:
    for index in range(5):
        offset_ms = 1000 + (0 if IS_CONTROL else index * 15)
        environment = {
            "LD_PRELOAD": FAKETIME_LIBRARY,
            "FAKETIME": f"{offset_ms / 1000:+f}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        cluster.start("replica", index, env=environment)
    cluster.start_all()
    errors: list[str] = []
    connection_count, deadline = 0, time.monotonic() + 15
    while time.monotonic() < deadline:
        connection_count += 1
        try:
            with Client(cluster.dir, 4) as client:
                client.wait_until_ready()
                client.close_session()
        except FencelineError as error:
            errors.append(error.message)
    finish(
        not errors,
        f"expected 0 of {connection_count} sequential clients to be refused, "
        f"got {len(errors)}: {set(errors)}",
    )
