"""CL8, CL10: a process whose session has not opened must not supersede a later process.

`fenceline submit` starts while the replicas are down, and its virtual machine is paused: SIGSTOP,
and suspension_shim stops all its clocks. A successor resumes and commits the same order. The old
process then continues. With --control its wall clock runs during the pause.
"""
import signal
import socket
import time

import tomllib
from cluster_harness import PIPE, Cluster, get_program_path, write_line
from fenceline import Client
from gateway_support import read_log_records
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    replica = tomllib.loads((cluster.dir / "cluster.toml").read_text())["replicas"][0]
    with socket.create_server(("127.0.0.1", replica["client_port"])) as listener:
        listener.settimeout(30)
        environment = {"LD_PRELOAD": get_program_path("suspension_shim")}
        if not IS_CONTROL:
            environment["PAUSE_ALL_CLOCKS"] = "1"
        old_process = cluster.spawn(
            "submit", "--client", 0, env=environment, stdin=PIPE, stdout=PIPE, stderr=PIPE
        )
        write_line(old_process, "BUY 1 100")
        with listener.accept()[0]:
            old_process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    cluster.start_all()
    successor = Client(cluster.dir, 0, should_resume=True)
    if successor.wait_until_ready() != 0:
        fail_setup("the old process delivered its order before the pause")
    successor.commit(b"BUY 1 100")
    time.sleep(1)
    old_process.send_signal(signal.SIGCONT)
    print(old_process.communicate(timeout=60))
    records = read_log_records(cluster)
    payloads = [record["payload"] for record in records if "slot" in record]
    close_causes = [record["cause"] for record in records if record.get("cause")]
    finish(
        payloads == ["BUY 1 100"] and not close_causes,
        f"expected the order once, and no close; got {payloads} and {close_causes}",
    )
