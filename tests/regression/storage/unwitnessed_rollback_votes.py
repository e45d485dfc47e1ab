"""P1, DS3: during a site restart, a disk is rolled back in place to the last state that the
reachable peers saw. It voted as if current.

Three disks must wait, with `status` naming the command, and a fourth must resume trading unaided
with every order. --control keeps the disk, and runs that command instead of starting the fourth.
"""
import shutil
import time

from cluster_harness import NODES, Cluster, get_data_directory, wait_until
from restore_helpers import read_stream
from storage_faults import cut_power
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10
COMMAND = "fenceline admin vote-from-disk"

with Cluster() as cluster:
    cluster.start_all()
    cut_power(cluster, NODES[3:5])
    cluster.kill("memory", 2)
    directory = get_data_directory(cluster, 2)
    snapshot = shutil.copytree(directory, cluster.root / "snapshot")
    cluster.start("memory", 2)
    if cluster.submit(count=ORDER_COUNT, timeout=30)[0] != 0:
        fail_setup("the orders were not acknowledged")
    cut_power(cluster, [*NODES[:3], *NODES[5:]])
    if not IS_CONTROL:
        for path in directory.iterdir():
            path.unlink()
        shutil.copytree(snapshot, directory, dirs_exist_ok=True)

    for node in NODES[2:]:
        cluster.start(*node)
    has_waited = cluster.submit(client=1, timeout=3)[0] != 0
    is_command_named = (
        wait_until(lambda: cluster.status().get("required_command") == COMMAND, 5) is not None
        and COMMAND in cluster.run("status")[1]
    )
    backup_code, _, errors = cluster.run("backup", "--output", cluster.root / "backup")
    is_backup_complete = backup_code == 0 and "may be missing" not in errors

    start_time = time.monotonic()
    if IS_CONTROL:
        print("vote-from-disk:", cluster.run(*COMMAND.split()[1:])[0])
    else:
        cluster.start("memory", 0)
    is_trading = cluster.submit(client=2, timeout=15)[0] == 0
    print(f"trading {is_trading} after {time.monotonic() - start_time:.2f} s")
    kept_count = sum(order["client"] == 0 for order in read_stream(cluster)[1])
    actual = (has_waited, is_command_named, is_backup_complete, is_trading, kept_count)
    finish(
        actual == (True, True, False, True, ORDER_COUNT)
        and not cluster.status()["required_command"],
        f"expected a wait, the command in status, no complete backup, trading and {ORDER_COUNT} "
        f"orders; got {actual}",
    )
