"""W4: a paused former process neither repeats its successor's orders nor takes its session.

Client 1 has numbered orders. Its former process is paused after its first dial, a successor opens
a session, and the former process continues. Client 2 has no numbers. Its former process is paused
just after its exec, before the library has dated its start. With --control the
former processes are killed.
"""
import json
import signal
import socket
import tomllib
from typing import Any

from cluster_harness import PIPE, Cluster, run_checked
from fenceline import Client, FencelineError
from verdict import IS_CONTROL, finish

ORDER = "BUY 1 100"

with Cluster() as cluster:
    replica = tomllib.loads((cluster.dir / "cluster.toml").read_text())["replicas"][1]
    pipes: dict[str, Any] = {"stdin": PIPE, "stdout": PIPE, "stderr": PIPE}
    with socket.create_server(("127.0.0.1", replica["client_port"])) as listener:
        listener.settimeout(30)
        numbered_process = cluster.spawn(
            "submit", "--client", 1, "--first-order-number", 1, **pipes
        )
        with listener.accept()[0]:
            numbered_process.send_signal(signal.SIGSTOP)
    unnumbered_process = cluster.spawn("submit", "--client", 2, **pipes)
    unnumbered_process.send_signal(signal.SIGSTOP)
    cluster.start_all()

    numbered_successor = Client(cluster.dir, 1, first_order_number=1)
    numbered_successor.commit(ORDER.encode())
    unnumbered_successor = Client(cluster.dir, 2, should_resume=True)
    if unnumbered_successor.wait_until_ready() == 0:
        unnumbered_successor.commit(ORDER.encode())
    for process in (numbered_process, unnumbered_process):
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
        process.communicate(ORDER + "\n", timeout=70)
    try:
        outcome = numbered_successor.commit(b"SELL 1 100")
        successor_result = outcome.status.name + (f" ({outcome.reason})" if outcome.reason else "")
    except FencelineError as error:
        successor_result = error.message
    records = map(json.loads, run_checked(cluster, "tail", "--no-follow", "--json").splitlines())
    copy_count = sum(record["client"] == 2 for record in records)
    finish(
        successor_result == "COMMITTED" and copy_count == 1,
        "expected the numbered successor's next order COMMITTED, and 1 copy of the unnumbered "
        f"order; got {successor_result}, and {copy_count} copies",
    )
