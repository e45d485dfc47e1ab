"""SU2: `tail --print-positions` prints a position at its end.

100 orders are in one batch. `tail --from 10 --to 20 --print-positions` reads a page of them. With
--control the page starts at slot 1.
"""
from cluster_harness import Cluster, run_checked
from fenceline import Client
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 1) as client:
        client.commit_all(b"BUY %d" % index for index in range(100))
    first_slot = 1 if IS_CONTROL else 10
    arguments = ("tail", "--from", first_slot, "--to", 20, "--print-positions")
    lines = run_checked(cluster, *arguments).splitlines()
    if not any(line.startswith("20\t") for line in lines):
        fail_setup(f"slot 20 is missing: {lines}")
    finish(
        lines[-1].startswith("position\t21:"),
        f"expected a position with the slot 21 as the last line; got {lines[-1]!r}",
    )
