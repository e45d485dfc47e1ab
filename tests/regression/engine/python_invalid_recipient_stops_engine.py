"""EN2: in Python, send_message raises for a negative recipient, and so stops every copy.

docs/guides/engine.md says that an invalid recipient is logged and dropped, and the result is false.
With --control the invalid recipient is 4,000,000,000, which fits 32 bits.
"""
import time

from cluster_harness import Cluster
from fenceline import Client, DeliveredOrder, Engine, EngineApplication, EngineOutput
from verdict import IS_CONTROL, finish


class Forwarder(EngineApplication):
    """Sends a copy of each order to the client that the order names."""

    def __init__(self) -> None:
        self.results: list[bool] = []

    def apply_order(self, order: DeliveredOrder, output: EngineOutput) -> None:
        self.results.append(output.send_message(int(order.payload), b"COPY"))

    def save_state(self) -> bytes:
        return b""

    def load_state(self, state: bytes) -> None:
        pass


with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 1) as client:
        client.commit_all([b"4000000000" if IS_CONTROL else b"-1", b"2"])
    application, error = Forwarder(), None
    deadline = time.monotonic() + 20
    try:
        with Engine(cluster.dir, application, client_id=9) as engine:
            while engine.get_status().published_count < 1 and time.monotonic() < deadline:
                engine.poll(0.1)
    except TypeError as exception:
        error = exception
    finish(
        application.results == [False, True],
        f"expected the results [False, True]; got {application.results} and {error!r}",
    )
