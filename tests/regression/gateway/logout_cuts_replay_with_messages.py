"""A replay must continue after a Logout Request, for every stream of the order port.

Three accounts, with `answers`, `combined` and `messages`, have 200,000 orders and 200,000 engine
messages each. Each logs in at number 1, and logs out after Login Accepted. With --control it logs
out after the replay.
"""
from cluster_harness import Cluster
from fenceline import Client
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

ENGINE_ID = 9
ORDER_COUNT = 200_000
STREAMS = {1: "answers", 2: "combined", 3: "messages"}
EXPECTED_COUNTS = {"answers": ORDER_COUNT, "combined": 2 * ORDER_COUNT, "messages": ORDER_COUNT}

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, STREAMS, engines=[ENGINE_ID])
    with Client(cluster.dir, ENGINE_ID, timeout=60) as engine:
        for client in STREAMS:
            if cluster.submit(ORDER_COUNT, client=client, timeout=60)[0] != 0:
                fail_setup(f"the orders of client {client} were not acknowledged")
            for number in range(ORDER_COUNT):
                engine.submit_message(client, f"FILL {number}".ljust(48).encode())
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    message_counts = {}
    for client, stream in STREAMS.items():
        member = gateway.log_in(client, 1)
        if not member.is_accepted:
            fail_setup(member.describe_state())
        if IS_CONTROL:
            member.wait_for_messages(EXPECTED_COUNTS[stream], 30)
        member.log_out(30)
        message_counts[stream] = len(member.messages)
        print(f"{stream}: {member.describe_state()}")
    finish(message_counts == EXPECTED_COUNTS, f"expected {EXPECTED_COUNTS}; got {message_counts}")
