"""Second processes of replicas 1 to 4 run briefly and are stopped. One crash then halts trading for
good.

The second processes stand for old machines that boot again after their host names were pointed at
new ones. They get SIGTERM, or SIGKILL with --control.
"""
import signal
import time

from cluster_harness import NULL, Cluster
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    old_processes = [
        cluster.spawn(
            "replica", "--id", index, "--listen-host", f"127.0.0.2{index}", stdout=NULL, stderr=NULL
        )
        for index in (1, 2, 3, 4)
    ]
    time.sleep(3)
    for process in old_processes:
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        process.wait()
    time.sleep(10)
    if not cluster.is_healthy() or cluster.submit()[0] != 0:
        fail_setup(f"the cluster is not healthy before the crash: {cluster.states()}")
    first_term = cluster.status()["term"]
    cluster.kill("replica", 0)
    time.sleep(1)
    start_time = time.monotonic()
    exit_code = cluster.submit(count=10, timeout=20)[0]
    wait_seconds = time.monotonic() - start_time
    term_count = cluster.status()["term"] - first_term
    finish(
        exit_code == 0 and wait_seconds < 5 and term_count < 20,
        "expected one leader change and acknowledgments within 5 s after 1 crash; got "
        f"{term_count} terms and submit exit code {exit_code} after {wait_seconds:.1f} s",
    )
