"""A planned promotion is refused if the standby's replicas or the command lack the active format.

The old site keeps trading, and the promotion succeeds once both have the next release.
"""
from collections.abc import Iterable
from pathlib import Path

from cluster_harness import BIN, NODES, NULL, Cluster, Node, run_checked, wait_until
from restore_helpers import require_refusal
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, fail_test, finish

CURRENT, NEXT = BIN / "fenceline", BIN / "fenceline-next"


def start_servers(servers: Iterable[Node], program: Path) -> None:
    for kind, index in servers:
        west.processes[kind, index] = cluster.spawn(
            kind, "--id", index, dir=west.directory, program=program, stdout=NULL, stderr=NULL
        )
    west.wait_for_mirrors("current")


def is_unready_with_all_nodes() -> bool:
    status = cluster.status()
    servers = status["standby"]["replicas"] + status["standby"]["memory_nodes"] + status["mirrors"]
    return all(server["state"] != "down" for server in servers) and not status["standby"]["ready"]


def require_trading(description: str) -> None:
    exit_code, _, errors = cluster.submit(timeout=30, program=NEXT)
    if exit_code != 0:
        fail_test(f"expected trading {description}; submit exited with {exit_code}: {errors}")


with Cluster() as cluster:
    for node in NODES:
        cluster.start(*node, program=NEXT)
    cluster.start_all()
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    replicas = west.list_servers("replica")
    if not IS_CONTROL:
        west.start_servers(replicas)
    start_servers([server for server in west.servers if server not in west.processes], NEXT)
    # The command refuses while any server misses its status timeout.
    arguments = ("admin", "finalize-upgrade", "--ignore", "west")
    if not wait_until(lambda: cluster.run(*arguments, program=NEXT)[0] == 0, 60):
        fail_setup(f"finalize-upgrade failed: {cluster.run(*arguments, program=NEXT)}")
    if not IS_CONTROL:
        # A status in which no active node has answered in time does not show the format.
        if not wait_until(is_unready_with_all_nodes, 60):
            fail_test(f"expected a standby that is not ready; got {cluster.status()}")
        result = cluster.run(*west.get_promote_arguments(), program=NEXT, timeout=90)
        require_refusal(result, "reads up to format 8, not 9; upgrade it")
        require_trading("after the refusal of old replicas")
        west.kill_servers(replicas)
        start_servers(replicas, NEXT)
        result = cluster.run(*west.get_promote_arguments(), program=CURRENT, timeout=90)
        require_refusal(result, "nothing was changed, because format 9 is active")
    require_trading("before the promotion")
    report = run_checked(cluster, *west.get_promote_arguments(), program=NEXT, timeout=90)
    require_trading("after the promotion")
    finish("No acknowledged order is lost" in report, f"expected no loss; got {report!r}")
