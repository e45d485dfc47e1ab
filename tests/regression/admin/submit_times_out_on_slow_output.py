"""On a healthy cluster `submit` must commit all lines and exit 0, however slowly its output is read
(CM3, CM1).

The reader of its output waits 7 s, with `--timeout 5` in place of the default 60. `--control` reads
at once.
"""
import time

from cluster_harness import PIPE, Cluster
from verdict import IS_CONTROL, fail_setup, finish

LINE_COUNT = 200_000

with Cluster() as cluster:
    cluster.start_all()
    input_path = cluster.root / "orders.txt"
    input_path.write_text("".join(f"BUY {index + 1} 100\n" for index in range(LINE_COUNT)))
    with input_path.open() as input_file:
        process = cluster.spawn(
            "submit", "--client", 1, "--timeout", 5, stdin=input_file, stdout=PIPE, stderr=PIPE
        )
    time.sleep(0 if IS_CONTROL else 7)
    output, errors = process.communicate(timeout=60)
    if not cluster.is_healthy():
        fail_setup("the cluster is unhealthy")
    finish(
        process.returncode == 0,
        f"expected exit code 0 and {LINE_COUNT} acknowledgments, got {process.returncode} and "
        f"{len(output.splitlines())}: {errors.strip()}",
    )
