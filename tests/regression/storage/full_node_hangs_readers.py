"""CO1, RD2, RD9: one memory node with a full disk makes reads of retained slots, and subscribers,
wait for ever.

Node 0's disk fills, so its newest checkpoint falls below the history that the others retain. Each
other node is then paused for 0.3 s, one at a time, during a read of an old slot. Afterwards only
node 0 is faulty. --control gives node 0 enough disk space, and keeps the pauses.
"""
import signal
import time

from cluster_harness import LIGHT, NULL, Cluster, get_memory_states
from storage_faults import MIB, SizedDisks, get_memory_metric
from verdict import IS_CONTROL, fail_setup, finish

TUNING = {**LIGHT, "checkpoint_interval_bytes": MIB, "segment_bytes": 2 * MIB}
TIMEOUT_SECONDS = 15


def describe_command(cluster: Cluster, *arguments: object) -> tuple[bool, str]:
    """Returns (whether the command gave a slot or an out-of-retention error within 5 s, a
    description).
    """
    start_time = time.monotonic()
    code, output, errors = cluster.run(*arguments, timeout=TIMEOUT_SECONDS)
    seconds = time.monotonic() - start_time
    result = "no answer" if code is None else f"exit code {code}"
    return (seconds < 5 and (code == 0 or "retention" in errors)), f"{result} after {seconds:.1f} s"


with Cluster(tuning=TUNING, clients=2000) as cluster, SizedDisks(
    cluster, {0: (128 if IS_CONTROL else 16) * MIB}
):
    cluster.start_all()
    code, _, errors = cluster.run("admin", "set-retention", "--max-bytes", "50MB", "--force")
    for attempt in range(24):
        if code != 0 or cluster.submit(count=500, size=8000)[0] != 0:
            fail_setup(f"set-retention or submit failed: {errors}")
        time.sleep(0.3)
    first_slot = max(get_memory_metric(cluster, "retention_slot")) + 1
    print(
        "memory nodes:",
        get_memory_states(cluster),
        "trim_slot:",
        get_memory_metric(cluster, "trim_slot"),
        "first retained slot:",
        first_slot,
    )
    is_answered, description = describe_command(
        cluster, "read", "--client", 0, "--slot", first_slot + 400
    )
    if not is_answered:
        fail_setup(f"read before the pauses: {description}")

    for index, node_id in enumerate((1, 2, 3, 4) * 2):
        cluster.nodes["memory", node_id].send_signal(signal.SIGSTOP)
        slot = first_slot + 3300 - 350 * index
        cluster.spawn("read", "--client", 0, "--slot", slot, stdout=NULL, stderr=NULL)
        time.sleep(0.3)
        cluster.nodes["memory", node_id].send_signal(signal.SIGCONT)
        time.sleep(1)
    time.sleep(5)

    if cluster.submit(client=20)[0] != 0:
        fail_setup("the cluster does not trade after the pauses")
    is_read_answered, read_result = describe_command(
        cluster, "read", "--client", 0, "--slot", first_slot + 2000
    )
    for attempt in range(5):  # Each subscriber starts at a random node.
        is_tail_answered, tail_result = describe_command(
            cluster, "tail", "--no-follow", "--from", first_slot - 1000
        )
        if not is_tail_answered:
            break
    finish(
        is_read_answered and is_tail_answered,
        "expected: a read of a retained slot answers, and a tail below retention fails, each "
        f"within 5 s; got: read: {read_result}; tail: {tail_result}; memory nodes "
        f"{get_memory_states(cluster)}",
    )
