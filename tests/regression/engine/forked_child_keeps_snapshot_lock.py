"""CL6, EN4: a forked child must not keep its parent's engine from starting again.

The program starts an engine and then a `multiprocessing` pool, whose worker never uses the engine.
It stops and closes the engine, and starts a new one. With --control the pool starts first.
"""
import multiprocessing

from cluster_harness import Cluster
from fenceline import DeliveredOrder, Engine, EngineApplication, EngineOutput, FencelineError
from verdict import IS_CONTROL, fail_setup, finish


class OrderCounter(EngineApplication):
    order_count = 0

    def apply_order(self, order: DeliveredOrder, output: EngineOutput) -> None:
        self.order_count += 1

    def save_state(self) -> bytes:
        return b"%d" % self.order_count

    def load_state(self, state: bytes) -> None:
        self.order_count = int(state)


def create_engine(cluster: Cluster, last_slot: int) -> Engine:
    snapshot_path = cluster.root / "snapshot"
    return Engine(cluster.dir, OrderCounter(), snapshot_path=snapshot_path, last_slot=last_slot)


with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(10)[0] != 0:
        fail_setup("the orders were not acknowledged")
    context = multiprocessing.get_context("fork")
    pool = context.Pool(1) if IS_CONTROL else None
    with create_engine(cluster, last_slot=5) as engine:
        pool = pool or context.Pool(1)
        engine.run()
    try:
        with create_engine(cluster, last_slot=10) as engine:
            result = f"slot {engine.run().status.last_slot}"
    except FencelineError as error:
        result = f"{error.code.name}: {error}"
    pool.terminate()
    finish(result == "slot 10", f"expected the second engine to reach slot 10; got {result}")
