"""CL12: a closed session resumes after any time.

Client 0 closes its session, and retention removes all orders of the idle log. Its next process
pauses once its opening has committed. Three replicas restart, one at a time, and it continues.
With --control, another client commits one order before the opening, so the log has a retained slot.
"""
import time

from cluster_harness import LIGHT, Cluster, run_checked
from fenceline import Client, FencelineError
from verdict import IS_CONTROL, fail_setup, finish

# A short interval lets an idle log reach its checkpoints within seconds.
TUNING = {**LIGHT, "checkpoint_interval_bytes": 32768, "segment_bytes": 4 << 20}
MAX_AGE_SECONDS = 20


def count_sessions(cluster: Cluster) -> float:
    metrics = cluster.metrics("replica", 0)
    return sum(value for name, value in metrics.items() if name.startswith("ingress_sessions"))


with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0, should_resume=True) as first_client:
        first_client.commit(b"BUY 1 100")
        if not first_client.close_session():
            fail_setup("close_session timed out")
    run_checked(cluster, "admin", "set-retention", "--max-age", MAX_AGE_SECONDS, "--force")
    time.sleep(MAX_AGE_SECONDS + 6)
    if IS_CONTROL:
        run_checked(cluster, "submit", "--client", 1, input="BUY 2 100\n")
    session_count, start_time = count_sessions(cluster), time.monotonic()
    client = Client(cluster.dir, 0, should_resume=True, can_skip_order_numbers=True, timeout=20)
    while count_sessions(cluster) == session_count:
        if time.monotonic() - start_time > 5:
            fail_setup("the opening did not commit")
        client.poll(0)
        time.sleep(0.1)
    time.sleep(2.5)
    for replica_id in (2, 3, 4):
        cluster.nodes["replica", replica_id].terminate()
        cluster.nodes["replica", replica_id].wait()
        cluster.start_all()
    result: object
    try:
        result = client.wait_until_ready()
    except FencelineError as error:
        result = f"{error.code.name}: {error.message}"
    age_seconds = time.monotonic() - start_time
    print(f"the opening is {age_seconds:.1f} s old; retention keeps {MAX_AGE_SECONDS} s")
    finish(result == 1, f"expected a resumption after order 1, got {result}")
