"""DS2, P1: after a power cut with memory durability, `set-durability disk` makes the unsynced disks
vote.

--control leaves out set-durability; the nodes then wait for accept-loss.
"""
import time

from cluster_harness import NODES, Cluster, get_memory_states, wait_until
from fenceline import Client, OrderStatus
from storage_faults import cut_power, read_stream, stop_node
from verdict import IS_CONTROL, fail_setup, finish

ATTEMPT_COUNT = 4


def run_attempt() -> str | None:
    """Returns a description of the violation, or None."""
    with Cluster("--durability", "memory") as cluster:
        cluster.start_all()
        acknowledged = {}
        client = Client(str(cluster.dir), client_id=0)
        client.wait_until_ready()
        for index in range(500):
            outcome = client.commit(b"order-%d" % index)
            if outcome.status is not OrderStatus.COMMITTED:
                fail_setup(f"order {index} was not committed: {outcome.reason}")
            acknowledged[outcome.slot] = f"order-{index}"
        cut_power(cluster)
        client.close()

        for node in NODES:
            cluster.start(*node)
        if not wait_until(lambda: get_memory_states(cluster) == ["waiting"] * 5, 10):
            fail_setup(f"the nodes do not wait after the power cut: {cluster.states()}")
        if not IS_CONTROL:
            code, _, errors = cluster.run("admin", "set-durability", "disk")
            if code != 0:
                print("set-durability was refused:", errors)
                return None
        for node in NODES:
            stop_node(cluster, *node)
        for node in NODES:
            cluster.start(*node)
        if not wait_until(lambda: cluster.status().get("committing"), 6):
            print("trading waits; memory nodes:", get_memory_states(cluster))
            return None
        time.sleep(0.5)
        cluster.submit(count=100, size=8, client=1)
        code, stream, errors = read_stream(cluster)
        if code != 0:
            fail_setup(f"tail exited with {code}: {errors}")
        lost_slots = [slot for slot, payload in acknowledged.items() if stream.get(slot) != payload]
        if not lost_slots:
            print("trading resumed without accept-loss; no unsynced order existed in this attempt")
            return None
        slot = lost_slots[0]
        return (
            f"trading resumed in generation 0 and {len(lost_slots)} of {len(acknowledged)} "
            f"acknowledged orders are lost; slot {slot} was acknowledged for "
            f"{acknowledged[slot]!r} and holds {stream.get(slot)!r}"
        )


violation = next(
    filter(None, (run_attempt() for _ in range(1 if IS_CONTROL else ATTEMPT_COUNT))), None
)
finish(
    not violation,
    "expected: the nodes wait for accept-loss, or keep every acknowledged order; got: "
    f"{violation or 'that'}",
)
