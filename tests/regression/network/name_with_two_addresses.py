"""Every host has two addresses under one name. After the nodes have started, DNS returns them in
the other order.

A new client must still trade. With `--control` the order stays.
"""
from cluster_harness import NODES
from namespace_cluster import NamespaceCluster, get_address, get_host_name, run_shell
from verdict import IS_CONTROL, finish

with NamespaceCluster(uses_names=True) as cluster:
    for node in NODES:
        second_address = f"10.9.0.{100 + int(get_address(*node).split('.')[3])}"
        run_shell(
            f"nsenter -n -t {cluster.namespace_pids[node]} ip addr add {second_address}/24 dev eth0"
        )
        cluster.records[get_host_name(*node)].append(second_address)
    cluster.start_all()
    if not IS_CONTROL:
        for addresses in cluster.records.values():
            addresses.reverse()
    exit_code, _, error = cluster.submit(timeout=15)
    print(error[:250])
    finish(
        exit_code == 0,
        f"expected submit to exit with 0; got {exit_code}, and status shows: {cluster.states()}",
    )
