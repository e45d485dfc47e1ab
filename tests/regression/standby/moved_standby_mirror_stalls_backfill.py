"""A promoted site must serve its older history after the standby's mirror has moved.

`admin add-mirror --site` gives the mirror another host, and the mirror restarts with its data, as
docs/guides/mirrors.md describes. The command says that the nodes need no new cluster.toml; they get
it nevertheless. With --control the mirror restarts at the same address.
"""
import time

from cluster_harness import SMALL, Cluster, get_memory_states, run_checked, wait_until
from promotion_support import SMALL_SITE, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    last_slot = commit_orders(cluster, 1000, size=8000)

    host = "127.0.0.1" if IS_CONTROL else "127.0.0.9"
    print(run_checked(cluster, "admin", "add-mirror", "--id", 0, "--site", "west", "--host", host))
    west.kill_servers([("mirror", 0)])
    west.start_servers([("mirror", 0)])
    west.wait_for_mirrors("current")
    print(west.promote())

    def are_memory_nodes_healthy() -> bool:
        time.sleep(1)
        return set(get_memory_states(cluster)) == {"healthy"}

    wait_until(are_memory_nodes_healthy, 30)
    slots, errors = read_slots(cluster, 1)
    finish(
        len(slots) == last_slot,
        f"expected healthy memory nodes and {last_slot} slots within 30 s; got "
        f"{get_memory_states(cluster)}, {len(slots)} slots and {errors!r}",
    )
