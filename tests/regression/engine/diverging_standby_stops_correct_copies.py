"""EN1: a standby copy that diverges deposes the correct publisher, and the correct copies stop.

Two correct copies run, one of which publishes. A third starts with a faulty release, which computes
one extra message for an order. With --control the third copy is correct too. The ceiling is that
the procedure of docs/guides/engine.md gets a correct copy running again.
"""
import sys
import time
from pathlib import Path

from cluster_harness import NULL, Cluster, get_script_command, wait_until
from engine_support import read_engine_log, read_messages, start_engine
from fenceline import Client
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

FAULTY_RELEASE = """
import logging, sys
from fenceline import Engine
from order_book_engine import OrderBook

class FaultyOrderBook(OrderBook):
    def apply_order(self, order, output):
        super().apply_order(order, output)
        if order.payload == b"P 1 21" and sys.argv[2] == "faulty":
            output.send_message(order.client_id, b"WRONG FILL")

with Engine(sys.argv[1], FaultyOrderBook(), client_id=9) as engine:
    engine.run()
"""

expect_failure(is_timing_dependent=True)

with Cluster() as cluster:
    cluster.start_all()
    correct_copies = {name: start_engine(cluster, name) for name in "ab"}
    if not wait_until(
        lambda: any("publishing after" in read_engine_log(cluster, name) for name in "ab"), 20
    ):
        fail_setup("no copy publishes")
    with open(cluster.root / "engine-c.log", "a") as log:
        third_copy = cluster.popen(
            [
                sys.executable, "-c", FAULTY_RELEASE, cluster.dir,
                "correct" if IS_CONTROL else "faulty",
            ],
            cwd=Path(get_script_command("order_book_engine")[-1]).parent,
            stdout=NULL,
            stderr=log,
        )
    time.sleep(2)
    with Client(cluster.dir, 1) as client:
        client.commit(b"P 1 21")
    time.sleep(3)
    for name, copy in correct_copies.items():
        if copy.poll() is not None:
            correct_copies[name] = start_engine(cluster, name)
    time.sleep(3)
    exit_codes = [copy.poll() for copy in correct_copies.values()]
    is_published = b"WRONG FILL" in read_messages(cluster)
    print(read_engine_log(cluster, "a")[-500:])
    third_exit_code = third_copy.poll()
    for copy in (third_copy, *correct_copies.values()):
        copy.kill()
        copy.wait()
    start_engine(cluster, "a", divergence_end_slot=cluster.status()["last_slot"])
    with Client(cluster.dir, 1) as client:
        client.commit(b"P 1 22")
    has_recovered = wait_until(lambda: len(read_messages(cluster)[-1]) == 22, 30)
    message_sizes = [len(message) for message in read_messages(cluster) if b"WRONG" not in message]
    finish(
        exit_codes == [None, None] and not is_published,
        f"expected that only a diverging copy stops; got the exit codes {exit_codes} of the"
        f" restarted correct copies and {third_exit_code} of the third, and wrong message"
        f" published={is_published}",
        is_within_ceiling=has_recovered and message_sizes == [21, 22],
    )
