"""`accept-loss` keeps the older history that only the mirrors of a promoted site hold."""
import shutil
import subprocess

from cluster_harness import SMALL, Cluster, get_memory_states, run_checked, wait_until
from restore_helpers import commit_orders
from standby_site import StandbySite, read_orders, require_prefix
from verdict import fail_setup, fail_test, finish

BLOCKED_GROUP_ID = 4242


def wait_for_memory_states(cluster: Cluster, states: set[str]) -> None:
    if not wait_until(lambda: set(get_memory_states(cluster)) <= states, 60):
        fail_setup(f"expected memory nodes in {states}; got {cluster.states()}")


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 4000)
    old_orders = read_orders(cluster)
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    memory_nodes = west.list_servers("memory")

    # The memory nodes cannot copy from the mirror.
    subprocess.run(["nft", "--file", "-"], check=True, text=True, input=f"""
        table ip backfill {{
            chain output {{
                type filter hook output priority 0;
                meta skgid {BLOCKED_GROUP_ID} tcp dport {cluster.base + 170} reject with tcp reset
            }}
        }}""")
    west.start_servers(memory_nodes, group=BLOCKED_GROUP_ID)
    west.start_servers(west.list_servers("replica") + west.list_servers("mirror"))
    west.wait_for_mirrors("current")
    west.promote()
    commit_orders(cluster, 1)
    wait_for_memory_states(cluster, {"mirroring"})
    if "nothing was changed" not in (report := run_checked(cluster, "admin", "accept-loss")):
        fail_test(f"expected no change while the nodes are intact; got {report!r}")

    west.kill_servers(memory_nodes[1:])
    for _, index in memory_nodes[1:]:
        shutil.rmtree(west.directory / "data" / f"memory-{index}")
    west.start_servers(memory_nodes[1:])
    wait_for_memory_states(cluster, {"mirroring", "standby"})
    report = run_checked(cluster, "admin", "accept-loss", "--keep-unproven")
    west.wait_for_backfill()
    require_prefix(read_orders(cluster), old_orders)
    finish("No node holds" not in report, f"expected no lost range; got {report!r}")
