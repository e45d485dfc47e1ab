"""The scenario in which memory node 2 loses its latest state, and no reachable peer knows it."""
import shutil
from pathlib import Path
from typing import NoReturn

from cluster_harness import NODES, Cluster, get_data_directory
from storage_faults import cut_power, read_stream
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10


def check_stale_disk(cluster: Cluster, stale_copy: Path) -> NoReturn:
    """Commits orders on memory nodes 0 to 2, cuts the power, and starts nodes 2 to 4.

    Node 2 starts from `stale_copy`, except with --control. Nodes 3 and 4 must not be running.
    """
    if cluster.submit(count=ORDER_COUNT, timeout=30)[0] != 0:
        fail_setup("the orders were not acknowledged")
    cut_power(cluster, [*NODES[:3], *NODES[5:]])
    if not IS_CONTROL:
        shutil.rmtree(get_data_directory(cluster, 2))
        shutil.copytree(stale_copy, get_data_directory(cluster, 2))
    for node in NODES[2:]:
        cluster.start(*node)
    is_trading = cluster.submit(client=1, timeout=15)[0] == 0
    kept_count = len(read_stream(cluster)[1]) - 1 if is_trading else ORDER_COUNT
    finish(
        kept_count == ORDER_COUNT,
        f"expected: trading waits or keeps {ORDER_COUNT} orders; got: trading {is_trading}, "
        f"{kept_count} orders",
    )
