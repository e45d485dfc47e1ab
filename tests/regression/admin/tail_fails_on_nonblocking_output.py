"""CM5: `tail` must print gapless slots to a pipe with O_NONBLOCK. --control omits that flag."""
import os
import re

from cluster_harness import PIPE, Cluster
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 100_000

with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(ORDER_COUNT, timeout=60)[0] != 0:
        fail_setup("the orders were not acknowledged")
    expected_lines = cluster.run("tail", "--no-follow")[1].splitlines()
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, IS_CONTROL)
    process = cluster.spawn("tail", "--no-follow", stdout=write_descriptor, stderr=PIPE)
    os.close(write_descriptor)
    lines = [line[:-1] for line in open(read_descriptor) if re.match(r".*\n", line)]
    errors = process.communicate()[1].strip()
    wrong_lines = sorted(set(lines) - set(expected_lines))
    finish(
        lines == expected_lines and len(lines) == ORDER_COUNT and process.returncode == 0,
        f"expected {ORDER_COUNT} slots; got {len(lines)} complete lines, {len(wrong_lines)} of "
        f"them not in the log {wrong_lines[:2]}, exit code {process.returncode} and {errors!r}",
    )
