"""GW11: a gateway that was down beyond the retention must serve messages from a copied index.

The gateway had crashed. As documented, the operator copies another gateway's index to a temporary
directory, and moves the copy to this gateway's index directory. With --control the gateway had
stopped on SIGTERM.
"""
import shutil
import signal
import subprocess
import time
from pathlib import Path

from cluster_harness import BIN, NULL, SMALL, Cluster, wait_until
from fenceline import Client
from gateway_support import Gateway, Member, fill_log, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ENGINE_ID = 9
STORE_SECONDS = 6

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "messages"}, engines=[ENGINE_ID])
    gateway, running_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    with Client(cluster.dir, ENGINE_ID) as engine:
        engine.submit_message(1, b"fill")
    time.sleep(STORE_SECONDS)
    gateway.stop_process(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    fill_log(cluster, removed_slot=100)
    time.sleep(STORE_SECONDS)
    if not running_gateway.log_in(1, 1).wait_for_messages(1):
        fail_setup("the running gateway does not serve the member")

    copy_directory = cluster.root / "index"
    command: list[str | Path] = [
        BIN / "fenceline", "copy-gateway-index", "--input", running_gateway.index_directory
    ]
    subprocess.run([*command, "--index-directory", copy_directory], check=True, stdout=NULL)
    for path in copy_directory.iterdir():
        shutil.move(path, gateway.index_directory / path.name)
    print("files:", sorted(path.name for path in gateway.index_directory.iterdir()))
    gateway.start_process()
    attempts: list[Member] = []

    def has_replayed_message() -> bool:
        attempts.append(gateway.log_in(1, 1))
        return attempts[-1].is_accepted and attempts[-1].wait_for_messages(1)

    wait_until(has_replayed_message, 15)
    print([line[28:] for line in gateway.read_log().splitlines() if "C1 from" not in line][-4:])
    finish(
        attempts[-1].messages == {1: b"fill"},
        f"expected the message 'fill'; got {attempts[-1].describe_state()} and health "
        f"{gateway.get_health()}",
    )
