"""CM1: `submit` delivers each line of a file as one order, or names the line that it rejects.

One file has CR line ends and a final LF, as after an editor or `echo` has appended one. The other
has CR CR LF line ends and a blank line, as Python's csv module writes on Windows. With --control
both have CRLF line ends.
"""
import json

from cluster_harness import Cluster, run_checked
from verdict import IS_CONTROL, finish

ORDERS = ["BUY 100 23647", "SELL 50 23650", "BUY 7 23610"]
FILES = {
    "CR with a final LF": "\r".join(ORDERS) + "\n",
    "CR CR LF": "\r\r\n".join([*ORDERS[:2], "", ORDERS[2], ""]),
}

with Cluster() as cluster:
    cluster.start_all()
    failures = {}
    for client_id, (name, text) in enumerate(FILES.items()):
        path = cluster.root / "orders.txt"
        path.write_bytes(("\r\n".join([*ORDERS, ""]) if IS_CONTROL else text).encode())
        with open(path) as orders:
            process = cluster.spawn("submit", "--client", client_id, stdin=orders)
        exit_code = process.wait(timeout=70)
        records = map(
            json.loads, run_checked(cluster, "tail", "--no-follow", "--json").splitlines()
        )
        payloads = [record["payload"] for record in records if record["client"] == client_id]
        if payloads != (ORDERS if exit_code == 0 else ORDERS[: len(payloads)]):
            failures[name] = (exit_code, payloads)
    finish(not failures, f"expected the orders {ORDERS}, or a rejection; got {failures}")
