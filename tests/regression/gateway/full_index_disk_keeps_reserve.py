"""GW15: a lower --max-index-gigabytes must revive an index whose disk has no free block.

The gateway stops with an index of 1.05 GB, and another writer fills the 1.2 GB disk. The operator
starts the gateway with a limit of 1 GB. With --control that writer leaves 64 KiB free.
"""
import subprocess
from pathlib import Path

from cluster_harness import NULL, Cluster, wait_until
from fenceline import Client
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

INDEX_DIRECTORY = "/dev/shm/index"
DISK_BYTES = 1_200_000_000
# The index stores each message twice, so a batch takes 16 MB.
BATCH_SIZE, MESSAGE = 1000, b"x" * 8000


def mount_index_disk(options: str) -> None:
    command = ["mount", "--mkdir", "-t", "tmpfs", "-o", options, "tmpfs", INDEX_DIRECTORY]
    subprocess.run(command, check=True)


def send_batch() -> None:
    for _ in range(BATCH_SIZE):
        engine.submit_message(2, MESSAGE)
    engine.flush()
    last_slot = engine.read_latest_slot()
    wait_until(lambda: (gateway.get_metric("gateway_index_slot") or 0) >= last_slot, 2)


mount_index_disk(f"size={DISK_BYTES}")
with Cluster() as cluster:
    cluster.start_all()
    run_admin(cluster, "set-retention", "--max-bytes", 200 << 20, "--force")  # Saves disk space.
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster, options=("--threads", 1, "--index-directory", INDEX_DIRECTORY))
    gateway.index_directory = Path(INDEX_DIRECTORY)
    gateway.wait_until_healthy()
    with Client(cluster.dir, 9) as engine:
        for _ in range(100):
            if gateway.get_index_path().stat().st_size > 1_030_000_000:
                break
            send_batch()
        else:
            fail_setup("the index did not reach 1.03 GB")
        print("before the restart:", gateway.log_in(1).describe_state(), gateway.get_health())
        gateway.stop_process()
        subprocess.run(["cp", "/dev/zero", f"{INDEX_DIRECTORY}/other.log"], stderr=NULL)
        if IS_CONTROL:
            subprocess.run(["truncate", "-s", "-64K", f"{INDEX_DIRECTORY}/other.log"], check=True)
        print({path.name: path.stat().st_size for path in Path(INDEX_DIRECTORY).iterdir()})
        gateway.options = (*gateway.options, "--max-index-gigabytes", 1)
        gateway.start_process()
        if not wait_until(lambda: gateway.get_metric("gateway_index_slot"), 10):
            finish(False, f"expected the index to open; got /health {gateway.get_health()}")
        for _ in range(6):
            send_batch()
    wait_until(lambda: gateway.get_health()[0] == 200, 15)
    member = gateway.log_in(1)
    member.send_orders(["BUY 1 100"])
    print(*[line for line in gateway.read_log().splitlines() if " error" in line][-2:], sep="\n")
    finish(
        member.wait_for_messages(1) and gateway.get_health()[0] == 200,
        f"expected a working index, got a login that is {member.describe_state()}, /health "
        f"{gateway.get_health()}, and a file of {gateway.get_index_path().stat().st_size} bytes",
    )
