"""GW15: on a gateway without accounts, a feed login must get its messages or lose its connection.

The index's disk hangs while the engine sends more than the index buffers. With --control no write
blocks.
"""
from cluster_harness import Cluster, get_program_path
from fenceline import Client
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

MESSAGE_COUNT = 5000

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {}, feeds=[1], engines=[9])
    gateway, flag_path = Gateway(cluster), cluster.root / "fault"
    gateway.stop_process()
    gateway.start_process(
        env={"LD_PRELOAD": get_program_path("index_hang_shim"), "FAULT_FLAG": str(flag_path)}
    )
    gateway.wait_until_healthy(60)
    feed = gateway.log_in_to_feed(1)
    if not feed.is_accepted:
        fail_setup(f"the login was {feed.describe_state()}")
    if not IS_CONTROL:
        flag_path.touch()
    with Client(cluster.dir, 9, timeout=120) as engine:
        for _ in range(MESSAGE_COUNT):
            engine.submit_message(1, b"x" * 8000)
        engine.flush()
    finish(
        feed.wait_for_messages(MESSAGE_COUNT, 60) or (feed.is_closed and not IS_CONTROL),
        f"expected {MESSAGE_COUNT} messages or a close; got {len(feed.messages)} on a connection "
        f"that is {feed.describe_state()}",
    )
