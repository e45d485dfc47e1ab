"""BK8: `export --until` warns if it read too few nodes, and CSV keeps each payload on its line.

A minority can hold orders that a later generation has abandoned, at any time before --until.
"""
import base64

from cluster_harness import NODES, Cluster, run_checked
from restore_helpers import commit_orders, erase_node, wait_for_stored_slot
from verdict import fail_test, finish

PAYLOADS = [f"a{separator}=1+1" for separator in "\u0085\u2028\u2029"]

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="\n".join(PAYLOADS) + "\n")
    lines = run_checked(cluster, "export", "--format", "csv").splitlines()[1:]
    cells = [line.split(",")[-1].strip('"') for line in lines]
    if cells != [base64.b64encode(payload.encode()).decode() for payload in PAYLOADS]:
        fail_test(f"expected {PAYLOADS} in payload_base64; got {lines}")

    wait_for_stored_slot(cluster, [0], commit_orders(cluster, 1))
    until_time = lines[0].split(",")[2]
    for node in NODES:
        cluster.kill(*node)
    for node_id in range(1, 5):
        erase_node(cluster, node_id)
    exit_code, output, errors = cluster.run("export", "--until", until_time)
    finish(
        exit_code == 0 and output and "no majority" in errors,
        f"expected orders and a warning; got exit code {exit_code}, {output!r} and {errors!r}",
    )
