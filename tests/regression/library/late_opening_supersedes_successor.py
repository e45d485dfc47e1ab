"""CL8, CL10: a process whose session has not opened must not supersede a later process, or commit
its queued orders after those of that process.

Two `fenceline submit` processes start while the replicas are down, and are paused. The replicas
start, and for each process a successor resumes, learns that no order was delivered, and submits the
same order. Client 0's successor stays connected, and client 1's closes its session. The old
processes then continue. With --control they are killed instead. --skew sets their clocks ahead.
"""
import signal
import socket
import sys

import tomllib
from cluster_harness import PIPE, Cluster, Process, get_program_path, write_line
from fenceline import Client
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, finish

SKEW = {"LD_PRELOAD": get_program_path("clock_offset_shim"), "CLOCK_OFFSET_SECONDS": "3600"}


def start_paused_process(cluster: Cluster, client_id: int) -> Process:
    """Pauses `fenceline submit` once it has dialed its first replica."""
    replica = tomllib.loads((cluster.dir / "cluster.toml").read_text())["replicas"][client_id]
    with socket.create_server(("127.0.0.1", replica["client_port"])) as listener:
        listener.settimeout(30)
        process = cluster.spawn(
            *("submit", "--client", client_id, "--timeout", 120),
            env=SKEW if "--skew" in sys.argv else {},
            stdin=PIPE,
            stdout=PIPE,
            stderr=PIPE,
        )
        write_line(process, f"BUY {client_id} 100")
        with listener.accept()[0]:
            process.send_signal(signal.SIGSTOP)
    return process


with Cluster() as cluster:
    old_processes = [start_paused_process(cluster, client_id) for client_id in range(2)]
    cluster.start_all()
    successors = [Client(cluster.dir, client_id, should_resume=True) for client_id in range(2)]
    for client_id, successor in enumerate(successors):
        if successor.wait_until_ready() != 0:
            fail_setup("an old process delivered its order before the pause")
        successor.commit(f"BUY {client_id} 100".encode())
    successors[1].close_session()
    for old_process in old_processes:
        old_process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        print(old_process.communicate(timeout=60))
    records = read_log_records(cluster)
    payloads = [record["payload"] for record in records if "slot" in record]
    close_causes = [record["cause"] for record in records if record.get("cause")]
    finish(
        payloads == ["BUY 0 100", "BUY 1 100"] and len(close_causes) == 1,
        f"expected each order once, and one close; got {payloads} and {close_causes}",
    )
