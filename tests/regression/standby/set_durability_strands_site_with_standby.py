"""P5: trading must resume after the documented change of the durability, also with a standby.

`set-durability` says to stop and start all nodes. The script does so at both sites, and leaves the
mirrors running. With --control it restarts the mirrors too.
"""
from cluster_harness import NODES, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 10)
    print(run_checked(cluster, "admin", "set-durability", "memory"))
    servers = [server for server in west.servers if IS_CONTROL or server[0] != "mirror"]
    processes = [*cluster.nodes.values(), *(west.processes[server] for server in servers)]
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()
    west.start_servers(servers)
    for node in NODES:
        cluster.start(*node)
    delay = wait_until(lambda: cluster.status().get("committing"), 20)
    print(cluster.run("status")[1])
    finish(delay is not None, f"expected trading to resume within 20 s; got a delay of {delay}")
