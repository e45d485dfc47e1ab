"""`transfer-leadership --to N` must make replica N the leader, and must not delay a halt.

Two replicas' wall clocks are a minute fast, so they vote against every other leader, which is
tolerated. No pause of the machine changes the leader. With `--control` all clocks are correct.
"""
import time

from cluster_harness import PIPE, STABLE, Cluster, get_program_path, run_checked
from verdict import IS_CONTROL, finish

TRANSFER_COUNT = 30
FAST_CLOCK_COUNT = 0 if IS_CONTROL else 2

with Cluster(tuning=STABLE) as cluster:
    for index in range(5 - FAST_CLOCK_COUNT, 5):
        cluster.start("replica", index, env={
            "LD_PRELOAD": get_program_path("clock_offset_shim"), "CLOCK_OFFSET_SECONDS": "60",
        })
    cluster.start_all()
    for transfer_number in range(1, TRANSFER_COUNT + 1):
        time.sleep(1.5)
        leader = cluster.status()["leader"]
        target = 0 if leader == 2 else 2
        transfer = cluster.spawn(
            "admin", "transfer-leadership", "--to", target, stdout=PIPE, stderr=PIPE
        )
        time.sleep(0.7)
        start_time = time.monotonic()
        run_checked(cluster, "admin", "suspend-client", "--all", timeout=60)
        halt_seconds = time.monotonic() - start_time
        errors = transfer.communicate()[1].strip()
        next_leader = cluster.status()["leader"]
        if transfer.returncode != 0 or next_leader != target:
            finish(
                False,
                f"expected transfer {transfer_number}, from replica {leader}, to make {target} the "
                f"leader; got {next_leader}, exit code {transfer.returncode} ({errors}), and a "
                f"halt that took {halt_seconds:.1f} s",
            )
        run_checked(cluster, "admin", "resume-client", "--all")
    finish(True, f"expected {TRANSFER_COUNT} transfers to reach their targets; got all")
