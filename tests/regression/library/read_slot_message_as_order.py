"""LM5, RD2: read_slot and `fenceline read` must not report an addressed message as an order.

With --control, slot 1 holds an order, which both reads and the subscriber must report as such.
"""
import json

from cluster_harness import Cluster
from fenceline import Client, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

PAYLOAD = b"SELL 100 23647"

with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0) as client:
        client.submit(PAYLOAD) if IS_CONTROL else client.submit_message(1, PAYLOAD)
        if not client.flush(20):
            fail_setup("the submission was not acknowledged within 20 s")
        content = client.read_slot(1)
    with Subscriber(cluster.dir, should_follow=False, timeout=20) as subscriber:
        delivered = next(subscriber.iterate_orders())
    exit_code, output, errors = cluster.run("read", "--client", 0, "--slot", 1)
    if exit_code != 0:
        fail_setup(f"read exited with {exit_code}: {errors}")
    print("subscriber:", delivered, "\nread_slot:", content, "\nfenceline read:", output.strip())
    record = json.loads(output)
    # Any additional field, such as a recipient, is accepted as a distinction from an order.
    is_order_in_library = content.payload == PAYLOAD and all(
        field is None for field in list(content)[5:]
    )
    is_order_in_command = record.get("payload") == PAYLOAD.decode() and set(record) == {
        "slot",
        "timestamp_ns",
        "client",
        "payload",
    }
    is_order = not delivered.is_void
    finish(
        is_order_in_library == is_order_in_command == is_order,
        f"expected slot 1 to be an order: {is_order}, as for the subscriber; got read_slot: "
        f"{is_order_in_library}, fenceline read: {is_order_in_command}",
    )
