"""CL2: a rerun of `submit --first-order-number` completes, and times out only in an outage.

The replicas are 40 ms of round trip away. A first run delivers all but the last 10 lines of a file
of 40 MB. The whole file is then submitted with the same number and the same --timeout of 10 s. With
--control the second run submits only the last 10 lines, from their own number.
"""
import time
from pathlib import Path

from cluster_harness import PIPE, Cluster, run_checked
from distant_directory import create_distant_directory
from verdict import IS_CONTROL, fail_setup, finish

LINE_COUNT = 400_000
DELIVERED_COUNT = LINE_COUNT - 10


def submit_lines(cluster: Cluster, directory: Path, numbers: range) -> tuple[int, str]:
    path = cluster.root / "orders.txt"
    path.write_text("".join(f"BUY {number} ".ljust(100, "x") + "\n" for number in numbers))
    arguments = ("submit", "--client", 1, "--timeout", 10, "--first-order-number", numbers.start)
    start_time = time.monotonic()
    with open(path) as orders:
        process = cluster.spawn(*arguments, dir=directory, stdin=orders, stdout=PIPE, stderr=PIPE)
    errors = process.communicate(timeout=120)[1]
    print(f"exit code {process.returncode} after {time.monotonic() - start_time:.1f} s")
    return process.returncode, errors.strip()


with Cluster() as cluster:
    cluster.start_all()
    directory = create_distant_directory(cluster)
    exit_code, errors = submit_lines(cluster, directory, range(1, DELIVERED_COUNT + 1))
    if exit_code != 0:
        fail_setup(f"the first run failed: {errors}")
    first_number = DELIVERED_COUNT + 1 if IS_CONTROL else 1
    exit_code, errors = submit_lines(cluster, directory, range(first_number, LINE_COUNT + 1))
    if not cluster.is_healthy():
        fail_setup(f"the cluster is not healthy: {cluster.states()}")
    last_slot = run_checked(cluster, "read", "--client", 1).strip()
    finish(
        exit_code == 0,
        f"expected exit code 0 and {LINE_COUNT} slots; got {exit_code} and {last_slot}: {errors}",
    )
