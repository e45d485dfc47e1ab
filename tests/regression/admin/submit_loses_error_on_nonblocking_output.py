"""CM1, CM4: `submit 2>&1` must name an invalid line although its full pipe has O_NONBLOCK.

The pipe is full when `submit` reads an oversized line, and is drained 3 s later. --control omits
O_NONBLOCK.
"""
import fcntl
import os
import time

from cluster_harness import PIPE, Cluster, write_line
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"\n" * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
    os.set_blocking(write_descriptor, IS_CONTROL)
    process = cluster.spawn(
        "submit", "--client", 0, stdin=PIPE, stdout=write_descriptor, stderr=write_descriptor
    )
    os.close(write_descriptor)
    write_line(process, "x" * 9000)
    time.sleep(3)
    output = open(read_descriptor).read().strip()
    finish(
        process.wait() == 1 and "line 1" in output,
        f"expected an error that names line 1; got exit code {process.returncode} and {output!r}",
    )
