"""ST6: `add-mirror --max-bytes 500`, with no unit or --force, must not delete a mirror's history.

The mirror keeps more than the nodes, so it has the only copy of the oldest slots. --control passes
500GB.
"""
import time

from cluster_harness import SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    arguments = ("admin", "add-mirror", "--id", 0, "--host", "127.0.0.1", "--max-bytes")
    run_checked(cluster, *arguments, "400GB")
    cluster.start("mirror", 0)
    last_slot = commit_orders(cluster, 8000)
    run_checked(cluster, "tail", "--source", "mirrors", "--to", last_slot)
    run_checked(cluster, "admin", "set-retention", "--max-bytes", 3 << 20, "--force")
    if not wait_until(lambda: cluster.metrics("memory", 0)["retention_slot"] > 2000, 20):
        fail_setup("the nodes removed no history")

    code, output, errors = cluster.run(*arguments, "500GB" if IS_CONTROL else "500")
    print(output + errors)
    cluster.nodes["mirror", 0].terminate()
    cluster.nodes["mirror", 0].wait()
    cluster.start("mirror", 0)
    if not wait_until(lambda: cluster.get("mirror", 0, "health")[0] == 200, 20):
        fail_setup("the mirror is not current")
    time.sleep(1)
    removed_slot = int(cluster.metrics("mirror", 0)["retention_slot"])
    finish(
        removed_slot == 0,
        f"expected no removed slot; got exit code {code} from add-mirror, and a removal through "
        f"slot {removed_slot} of {last_slot}",
    )
