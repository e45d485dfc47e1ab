"""CO1, RD3: with two replicas down, read_order_history gets an answer within 5 s.

Retention removes all orders of an idle log, and a client then resumes. Replica 2 restarts, and
replicas 3 and 4 crash. The read must fail with OUT_OF_RETENTION at once.
With --control, replica 2 does not restart.
"""
import time

from cluster_harness import LIGHT, Cluster, run_checked
from fenceline import Client, ErrorCode, FencelineError
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 32768, "segment_bytes": 4 << 20}


def poll_client(client: Client, seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        client.poll(0.05)


def read_history(client: Client) -> tuple[object, float]:
    """Returns the ranges or the error code, and the duration in seconds."""
    start_time = time.monotonic()
    try:
        return client.read_order_history(1), time.monotonic() - start_time
    except FencelineError as error:
        return error.code, time.monotonic() - start_time


with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "transfer-leadership", "--to", 0)
    run_checked(cluster, "submit", "--client", 0, input="BUY 1 100\n")
    run_checked(cluster, "admin", "set-retention", "--max-age", 15, "--force")
    time.sleep(21)
    client = Client(cluster.dir, 0, should_resume=True, timeout=20)
    client.wait_until_ready()
    poll_client(client, 3)
    if not IS_CONTROL:
        cluster.kill("replica", 2)
        cluster.start_all()
    if (first_result := read_history(client))[0] != ErrorCode.OUT_OF_RETENTION:
        fail_setup(f"with five replicas, the read returned {first_result}")
    for replica_id in (3, 4):
        cluster.kill("replica", replica_id)
    poll_client(client, 1)
    result, seconds = read_history(client)
    print(f"latest slot {client.read_latest_slot()}; committing {cluster.status()['committing']}")
    finish(
        result == ErrorCode.OUT_OF_RETENTION and seconds < 5,
        f"expected OUT_OF_RETENTION within 5 s, got {result!r} after {seconds:.1f} s",
    )
