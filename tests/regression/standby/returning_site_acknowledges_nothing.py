"""After an unplanned promotion, the old site returns and acknowledges no order.

Its nodes and one client have a cluster file that predates the standby. Before that, the same site
resumes after a restart once the operator states that the unreachable standby was not promoted.
"""
import shutil
import signal
from pathlib import Path

from cluster_harness import NODES, NULL, PIPE, Cluster, run_checked, wait_until
from restore_helpers import commit_orders, require_refusal
from standby_site import StandbySite
from verdict import fail_setup, fail_test, finish


def copy_directory(cluster: Cluster, name: str) -> Path:
    directory = cluster.root / name
    directory.mkdir()
    shutil.copy(cluster.dir / "cluster.toml", directory)
    for shared_name in ("keys", "data"):
        (directory / shared_name).symlink_to(cluster.dir / shared_name)
    return directory


def restart_old_site(cluster: Cluster, directory: Path) -> None:
    for node in NODES:
        cluster.kill(*node)
    for node in NODES:
        cluster.start(*node, dir=directory)


def wait_for_status(cluster: Cluster, directory: Path, text: str) -> None:
    if not wait_until(lambda: text in cluster.run("status", dir=directory)[1], 60):
        fail_test(f"expected {text!r}; got {cluster.run('status', dir=directory)[1]}")


def count_nodes(cluster: Cluster, metric: str) -> int:
    return sum(cluster.metrics("memory", index).get(metric, 0) > 0 for index in range(5))


with Cluster() as cluster:
    cluster.start_all()
    stale = copy_directory(cluster, "stale")
    commit_orders(cluster, 1)
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    west.start_all()
    both_sites = copy_directory(cluster, "both-sites")
    mirror = west.processes["mirror", 0]
    if not wait_until(lambda: count_nodes(cluster, "standby_mirrors") == 5, 60):
        fail_setup("the memory nodes did not learn of the standby")

    commit_orders(cluster, 1)
    mirror.send_signal(signal.SIGSTOP)
    restart_old_site(cluster, stale)
    wait_for_status(cluster, stale, "admin vote-without-standby")
    if not wait_until(lambda: count_nodes(cluster, "awaiting_standby") == 5, 60):
        fail_test("a restarted node did not wait for the standby")
    run_checked(cluster, "admin", "vote-without-standby")
    commit_orders(cluster, 1)
    mirror.send_signal(signal.SIGCONT)
    west.wait_for_mirrors("current")

    for node in NODES:
        cluster.kill(*node)
    west.promote("--old-site-is-stopped")
    new_slot = commit_orders(cluster, 1)
    if '"slot"' not in run_checked(cluster, "submit", "--client", 1, dir=both_sites, input="x\n"):
        fail_test("a client with the file of both sites did not reach the new one")

    mirror.send_signal(signal.SIGSTOP)
    restart_old_site(cluster, stale)
    client = cluster.spawn(
        "submit", "--client", 2, "--timeout", 3, dir=stale, stdin=PIPE, stdout=PIPE, stderr=NULL
    )
    if not wait_until(lambda: count_nodes(cluster, "awaiting_standby") == 5, 60):
        fail_test("a node of the returning site did not wait for the standby")
    answer = client.communicate("conflict\n", timeout=60)[0]
    require_refusal(cluster.run("admin", "vote-without-standby", dir=both_sites), "was promoted")

    mirror.send_signal(signal.SIGCONT)
    wait_for_status(cluster, stale, "sealed for good")
    if not wait_until(lambda: count_nodes(cluster, "site_replaced") == 5, 60):
        fail_test("a node of the old site did not seal itself")
    require_refusal(cluster.run("admin", "vote-without-standby", dir=stale), "never votes again")
    finish(
        '"slot"' not in answer and client.returncode != 0,
        f"expected no acknowledgment beside slot {new_slot} of the new site; got {answer!r}",
    )
