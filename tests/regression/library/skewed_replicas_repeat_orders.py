"""CL10, P6: after a resumption, no order of the earlier process commits.

Both client processes share one correct clock. The clocks of replicas 2 to 4 are 2 s ahead. An old
`fenceline submit` pauses before its session opens. A successor resumes and submits the same order.
Replicas 0 and 1 crash, and the old process continues. With --control, all clocks are correct.
"""
import signal
import time

from cluster_harness import PIPE, Cluster, get_program_path, write_line
from fenceline import Client
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, finish

OFFSET_SECONDS, ORDER = 2, "BUY 1 100"
SKEW = {
    "LD_PRELOAD": get_program_path("clock_offset_shim"),
    "CLOCK_OFFSET_SECONDS": str(0 if IS_CONTROL else OFFSET_SECONDS),
}


def signal_replicas(cluster: Cluster, signal_number: int) -> None:
    for index in range(5):
        cluster.nodes["replica", index].send_signal(signal_number)


with Cluster() as cluster:
    for replica_id in (2, 3, 4):
        cluster.start("replica", replica_id, env=SKEW)
    cluster.start_all()
    signal_replicas(cluster, signal.SIGSTOP)
    old_process = cluster.spawn("submit", "--client", 0, stdin=PIPE, stdout=PIPE, stderr=PIPE)
    write_line(old_process, ORDER)
    time.sleep(0.3)
    old_process.send_signal(signal.SIGSTOP)
    signal_replicas(cluster, signal.SIGCONT)
    time.sleep(0.5)
    successor = Client(cluster.dir, 0, should_resume=True)
    if successor.wait_until_ready() != 0:
        fail_setup("the old process delivered its order before the pause")
    successor.commit(ORDER.encode())
    for replica_id in (0, 1):
        cluster.kill("replica", replica_id)
    old_process.send_signal(signal.SIGCONT)
    print(old_process.communicate(timeout=60))
    payloads = [record["payload"] for record in read_log_records(cluster) if "slot" in record]
    finish(payloads == [ORDER], f"expected the order once, got {payloads}")
