"""An order is refused or unknown only after its timeout has passed.

A C++ callback blocks for 1.5 s, and then submits an order with a timeout of 1 s to a healthy
cluster. With --control the order is submitted just after that callback's poll has returned.
"""
from cluster_harness import PIPE, Cluster, get_program_path
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    program = get_program_path("callback_order_times_out_at_once")
    cluster.start_all()
    process = cluster.popen(
        [program, cluster.dir, "outside" if IS_CONTROL else "inside"], stdout=PIPE
    )
    output = process.communicate(timeout=60)[0].strip()
    if process.returncode != 0:
        fail_setup(f"the program exited with {process.returncode}")
    finish(
        output.startswith("kCommitted"),
        f"expected kCommitted within the timeout of 1 s; got {output}",
    )
