"""A promoted site copies the older history from a mirror that has not seen the promotion."""
from cluster_harness import SMALL, Cluster
from restore_helpers import commit_orders
from standby_site import StandbySite, read_orders
from verdict import finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    last_slot = commit_orders(cluster, 4000)
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    # The mirror cannot dial the site's memory nodes.
    west.start_with_wrong_ports(west.list_servers("mirror"), range(20, 23))
    west.start_servers(west.list_servers("replica") + west.list_servers("memory"))
    west.wait_for_mirrors("current")
    west.promote()
    west.wait_for_backfill()
    order_count = len(read_orders(cluster))
    finish(order_count == last_slot, f"expected {last_slot} orders; got {order_count}")
