"""`submit` must not time out on a healthy cluster while its terminal takes no output (CM1, CM3).

Standard output is a pseudoterminal whose master, like a stalled ssh connection, is not read for
longer than --timeout. With `--control`, it is a pipe that is read equally late.
"""
import os
import pty
import time
from contextlib import suppress

from cluster_harness import PIPE, Cluster
from verdict import IS_CONTROL, finish

ORDER_COUNT = 200_000
TIMEOUT_SECONDS = 5

with Cluster() as cluster:
    cluster.start_all()
    input_path = cluster.root / "orders"
    input_path.write_text("".join(f"BUY 100 {number}\n" for number in range(ORDER_COUNT)))
    read_descriptor, write_descriptor = os.pipe() if IS_CONTROL else pty.openpty()
    with open(input_path) as orders:
        arguments = ("submit", "--client", 0, "--timeout", TIMEOUT_SECONDS)
        process = cluster.spawn(*arguments, stdin=orders, stdout=write_descriptor, stderr=PIPE)
    os.close(write_descriptor)
    time.sleep(TIMEOUT_SECONDS + 3)
    line_count = 0
    with suppress(OSError):  # A pseudoterminal ends with EIO.
        while data := os.read(read_descriptor, 1 << 16):
            line_count += data.count(b"\n")
    errors = process.communicate()[1].strip()
    finish(
        process.returncode == 0 and line_count == ORDER_COUNT,
        f"expected exit code 0 and {ORDER_COUNT} acknowledgments, got {process.returncode} and "
        f"{line_count}: {errors}",
    )
