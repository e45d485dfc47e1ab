"""DS4: a node whose untrimmed log has an unreadable sector starts, and its peers repair it.

--control never sets the shim's flag.
"""
from cluster_harness import STABLE, Cluster, get_program_path, wait_for_fast_path, wait_until
from restore_helpers import wait_for_stored_slot
from storage_faults import read_stream
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 3000

with Cluster(tuning=STABLE) as cluster:
    cluster.start_all()
    wait_for_fast_path(cluster)
    if cluster.submit(count=ORDER_COUNT, size=1000, timeout=30)[0] != 0:
        fail_setup("the orders were not acknowledged")
    wait_for_stored_slot(cluster, [0], ORDER_COUNT)
    cluster.kill("memory", 0)
    flag = cluster.root / "bad-sector"
    if not IS_CONTROL:
        flag.touch()
    environment = {
        "LD_PRELOAD": get_program_path("read_error_shim"),
        "FAULT_FLAG": str(flag),
        "FAULT_PATH": "0000000000.seg",
        "FAULT_OFFSET": str(1 << 20),
    }
    cluster.start("memory", 0, env=environment)
    is_healthy = wait_until(cluster.is_healthy, 60)
    states = cluster.states()
    for node_id in (3, 4):
        cluster.kill("memory", node_id)
    stream = read_stream(cluster)[1]
    is_logged = "check the disk" in cluster.log("memory", 0)
    finish(
        is_healthy and len(stream) == ORDER_COUNT and is_logged != IS_CONTROL,
        f"expected: healthy nodes, {ORDER_COUNT} orders and a warning for the sector; got: "
        f"{states}, {len(stream)} orders, warning {is_logged}",
    )
