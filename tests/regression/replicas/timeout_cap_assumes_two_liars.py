"""With 9 replicas, service does not resume within 5 s of healing: each of the 4 tolerated liars
costs 1.6 s.

Three memory nodes stall repeatedly, which raises the leader timeout to its cap. When the last stall
ends, the leader and its 3 successors are silent. --control has a single stall. --replicas N selects
another size.
"""
import signal
import sys
import time

from cluster_harness import BIN, NULL, PIPE, SMALL, Cluster, write_line
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, finish

REPLICA_COUNT = int(sys.argv[sys.argv.index("--replicas") + 1]) if "--replicas" in sys.argv else 9
LIAR_COUNT = (REPLICA_COUNT - 1) // 2
STALL_COUNT = 0 if IS_CONTROL else 7
STALL_SECONDS = 1.2
MAX_WAIT_SECONDS = 5


def signal_memory_majority(cluster: Cluster, number: int) -> None:
    for node in (2, 3, 4):
        cluster.nodes["memory", node].send_signal(number)


with Cluster(
    "--replicas", str(REPLICA_COUNT), "--max-byzantine-replicas", str(LIAR_COUNT), tuning=SMALL
) as cluster:
    liars = [
        cluster.popen(
            [BIN / "fenceline-faulty", "--cluster", cluster.dir, "--id", replica],
            stdin=PIPE,
            stdout=NULL,
            stderr=NULL,
        )
        for replica in range(LIAR_COUNT)
    ]
    for node in [("memory", i) for i in range(5)] + [
        ("replica", i) for i in range(LIAR_COUNT, REPLICA_COUNT)
    ]:
        cluster.start(*node)
    if cluster.submit()[0] != 0:
        fail_setup("the cluster does not commit")
    time.sleep(2)
    cluster.run("admin", "transfer-leadership", "--to", 0)
    with Client(cluster.dir, client_id=REPLICA_COUNT - 1) as client:
        client.commit(b"before")
        for _ in range(STALL_COUNT):
            signal_memory_majority(cluster, signal.SIGSTOP)
            time.sleep(STALL_SECONDS)
            signal_memory_majority(cluster, signal.SIGCONT)
            time.sleep(0.3)
        if not cluster.set_leader(0):
            fail_setup("replica 0 does not lead")
        signal_memory_majority(cluster, signal.SIGSTOP)
        for liar in liars:
            write_line(liar, "silent")
        time.sleep(STALL_SECONDS)
        signal_memory_majority(cluster, signal.SIGCONT)
        heal_time = time.monotonic()
        outcome = client.commit(b"after")
        wait_seconds = time.monotonic() - heal_time
    print(
        "".join(
            line
            for line in cluster.log("replica", REPLICA_COUNT - 1).splitlines(True)
            if "entering" in line
        )
    )
    finish(
        wait_seconds <= MAX_WAIT_SECONDS,
        f"expected an acknowledgment within {MAX_WAIT_SECONDS} s of healing; got "
        f"{outcome.status.name} after {wait_seconds:.1f} s",
    )
