"""LM2: the backlog after an outage must not expire the leases of live clients.

3,600 clients in 3 processes submit 15,000 orders a second of 4 KB on average. Three memory nodes
stop for OUTAGE_SECONDS. All processes keep polling, so no lease may expire. Order waits are not
judged. --control stops two memory nodes.

The expected failure covers only sessions that end because retention outran their acknowledgments.
"""
import signal
import time

from cluster_harness import Cluster, get_script_command, run_checked, wait_until
from verdict import IS_CONTROL, expect_failure, fail_setup, fail_test, finish

OUTAGE_SECONDS, OBSERVATION_SECONDS = 35, 30
PROCESS_COUNT, CLIENTS_PER_PROCESS, ORDERS_PER_SECOND = 3, 1200, 5000
RETENTION_ERROR = "the retention rule removed entries before they were acknowledged"

expect_failure(is_timing_dependent=True)

with Cluster(clients=PROCESS_COUNT * CLIENTS_PER_PROCESS) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "300MB", "--force")
    processes = []
    for index in range(PROCESS_COUNT):
        arguments = (
            cluster.dir,
            index * CLIENTS_PER_PROCESS,
            CLIENTS_PER_PROCESS,
            ORDERS_PER_SECOND,
        )
        with open(cluster.root / f"trader-{index}.log", "w") as log:
            processes.append(
                cluster.popen([*get_script_command("submit_large_orders"), *arguments], stdout=log)
            )

    def read_trader_lines() -> list[str]:
        return "".join(cluster.log("trader", index) for index in range(PROCESS_COUNT)).splitlines()

    if not wait_until(lambda: read_trader_lines() == ["ready"] * PROCESS_COUNT, 60):
        fail_setup("the sessions did not open")
    time.sleep(6)
    nodes = [cluster.nodes["memory", index] for index in range(2 if IS_CONTROL else 3)]
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    time.sleep(OUTAGE_SECONDS)
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    time.sleep(OBSERVATION_SECONDS)
    if any(process.poll() is not None for process in processes):
        fail_setup("a client process exited")
    errors = [line for line in read_trader_lines() if line != "ready"]
    if other_errors := [error for error in errors if not error.startswith(RETENTION_ERROR)]:
        fail_test(f"expected no lease to expire; got {len(other_errors)}: {other_errors[:1]}")
    # The retention error can replace that of an expiry, which ends all leased sessions of a poller.
    if len(errors) >= CLIENTS_PER_PROCESS // 2:
        fail_test(f"expected no lease to expire; got {len(errors)} ended sessions")
    finish(not errors, f"expected no live session to end; got {len(errors)}: {errors[:1]}")
