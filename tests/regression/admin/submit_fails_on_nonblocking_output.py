"""CM3: `submit` must print each acknowledgment to a pipe that has O_NONBLOCK.

The reader drains the pipe continuously, and standard input stays open until the last
acknowledgment. --control uses a blocking pipe.
"""
import os
import threading
from contextlib import suppress

from cluster_harness import PIPE, Cluster, wait_until
from verdict import IS_CONTROL, finish

ORDER_COUNT = 200_000

with Cluster() as cluster:
    cluster.start_all()
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, IS_CONTROL)
    process = cluster.spawn(
        "submit", "--client", 0, stdin=PIPE, stdout=write_descriptor, stderr=PIPE
    )
    os.close(write_descriptor)
    line_count = 0

    def write_orders() -> None:
        assert process.stdin is not None
        with suppress(OSError):
            process.stdin.write("".join(f"order {number}\n" for number in range(ORDER_COUNT)))
            process.stdin.flush()
            wait_until(lambda: line_count == ORDER_COUNT or process.poll() is not None, 60)
        with suppress(OSError):
            process.stdin.close()

    threading.Thread(target=write_orders, daemon=True).start()
    while data := os.read(read_descriptor, 1 << 16):
        line_count += data.count(b"\n")
    assert process.stderr is not None
    exit_code, errors = process.wait(), process.stderr.read().strip()
    committed_count = len(cluster.run("tail", "--no-follow")[1].splitlines())
    finish(
        exit_code == 0 and line_count == ORDER_COUNT,
        f"expected exit code 0 and {ORDER_COUNT} acknowledgments; got exit code {exit_code}, "
        f"{line_count} acknowledgments for {committed_count} committed orders, and {errors!r}",
    )
