"""A mirror that is removed and added again during an outage must work after it.

After a power cut, three memory nodes run, so nothing commits. `remove-mirror` warns that the key is
still accepted, and `add-mirror` keeps that key. With --control only `add-mirror` runs.
"""
import time

from cluster_harness import Cluster, run_checked, wait_until
from promotion_support import describe_result, get_mirror_status
from restore_helpers import commit_orders, remove_runtime_directory, start_memory_nodes
from standby_site import wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    add_arguments = ("admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    run_checked(cluster, *add_arguments)
    cluster.start("mirror", 0)
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 10))
    for node_id in range(5):
        cluster.kill("memory", node_id)
        remove_runtime_directory(cluster, node_id)
    start_memory_nodes(cluster, range(3))
    if not wait_until(lambda: not cluster.status()["committing"], 30):
        fail_setup("the replicas report no outage")
    if not IS_CONTROL:
        print(describe_result(cluster.run("admin", "remove-mirror", "--id", 0, timeout=70)))
    cluster.kill("mirror", 0)
    run_checked(cluster, *add_arguments)
    cluster.start("mirror", 0)
    cluster.start_all()
    commit_orders(cluster, 10)
    time.sleep(3)
    wait_until(lambda: get_mirror_status(cluster, 0)["state"] == "current", 15)
    state = get_mirror_status(cluster, 0)["state"]
    finish(state == "current", f"expected a current mirror after the outage; got {state}")
