"""12 clients behind one uplink of 10 Mbit/s each submit 1,000 orders of 200 bytes, which the link
carries in 2 s.

No node is faulty, so no order may wait 5 s. With `--control`, one client submits the same 12,000
orders.
"""
import json
import subprocess
import time

from cluster_harness import wait_until
from namespace_cluster import NamespaceCluster
from verdict import IS_CONTROL, finish

ORDER_COUNT, ORDER_BYTES, MAX_WAIT_S = 12_000, 200, 5
client_count = 1 if IS_CONTROL else 12
with NamespaceCluster() as cluster:
    cluster.start_all()
    namespace_pid = cluster.add_remote_host("10.9.0.50", megabits_per_second=10)
    input_path = cluster.root / "orders.txt"
    input_path.write_text(("x" * ORDER_BYTES + "\n") * (ORDER_COUNT // client_count))
    output_paths = [cluster.root / f"submit-{index}.out" for index in range(client_count)]
    start_time = time.monotonic()
    processes = [
        cluster.spawn_on_host(
            namespace_pid,
            "submit",
            "--client",
            index,
            stdin=input_path.open(),
            stdout=path.open("w"),
        )
        for index, path in enumerate(output_paths)
    ]

    def count_acknowledgments() -> int:
        return sum(path.read_bytes().count(b"\n") for path in output_paths)

    wait_until(lambda: count_acknowledgments() == ORDER_COUNT, 70)
    duration_s = time.monotonic() - start_time
    link = json.loads(subprocess.check_output(["ip", "-j", "-s", "link", "show", "uplink"]))[0]
    finish(
        count_acknowledgments() == ORDER_COUNT and duration_s < MAX_WAIT_S,
        f"expected {ORDER_COUNT} acknowledgments within {MAX_WAIT_S} s; got "
        f"{count_acknowledgments()} in {duration_s:.1f} s, with "
        f"{link['stats64']['tx']['bytes'] / (ORDER_COUNT * ORDER_BYTES):.1f} times the orders' "
        "bytes on the link",
    )
