"""Limits the bandwidth between memory nodes, so that mirroring takes as long as it does for a long
history.
"""
import subprocess

from cluster_harness import NODES, Cluster
from operator_support import get_group_id, get_node_port
from verdict import fail_setup


def limit_peer_bandwidth(cluster: Cluster, kilobytes_per_second: int) -> None:
    groups = ", ".join(str(get_group_id(node)) for node in NODES[:5])
    ports = ", ".join(str(get_node_port(cluster, node)) for node in NODES[:5])
    table = f"""table inet bandwidth {{
chain output {{
type filter hook output priority 0;
meta skgid {{ {groups} }} tcp dport {{ {ports} }} ct mark set 1
ct mark 1 meta length > 1400 limit rate over {kilobytes_per_second} kbytes/second drop
}}
}}
"""
    if subprocess.run(["nft", "-f", "-"], input=table, text=True).returncode != 0:
        fail_setup("nft did not load the rules")
