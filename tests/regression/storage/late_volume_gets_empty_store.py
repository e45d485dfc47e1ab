"""DS3: after a power cut, nodes that started before their data volume was mounted created empty
stores beneath the mount point, and waited for ever.

A node that exits is started again after the mount, as its unit would do. A replaced volume, which
is mounted and empty, must still rejoin. --control mounts the volumes before the nodes start.
"""
import shutil
import subprocess

from cluster_harness import NODES, Cluster, get_data_directory, wait_until
from storage_faults import cut_power, read_stream
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10

with Cluster() as cluster:
    data_directory, volume = cluster.dir / "data", cluster.root / "volume"
    data_directory.rename(volume)
    data_directory.mkdir()
    mount_command = ["mount", "--bind", str(volume), str(data_directory)]
    subprocess.run(mount_command, check=True)
    try:
        cluster.start_all()
        if cluster.submit(count=ORDER_COUNT)[0] != 0:
            fail_setup("the orders were not acknowledged")
        cut_power(cluster)
        if not IS_CONTROL:
            subprocess.run(["umount", data_directory], check=True)
            for node in NODES[:5]:
                cluster.start(*node)
            wait_until(lambda: all(cluster.nodes[node].poll() for node in NODES[:5]), 5)
            created_paths = list(data_directory.iterdir())
            subprocess.run(mount_command, check=True)
            if created_paths or "is not mounted" not in cluster.log("memory", 0):
                finish(False, f"expected an error and no store; got {len(created_paths)} stores")
        shutil.rmtree(get_data_directory(cluster, 4))
        cluster.start_all()
        order_count = len(read_stream(cluster)[1])
    finally:
        subprocess.run(["umount", "-l", data_directory])
    finish(order_count == ORDER_COUNT, f"expected {ORDER_COUNT} orders; got {order_count}")
