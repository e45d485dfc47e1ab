"""GW14: after SIGTERM, the gateway must exit within about 5 s, even if its index's disk hangs.

With --control no write blocks.
"""
import time

from cluster_harness import Cluster, get_program_path, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, flag_path = Gateway(cluster), cluster.root / "fault"
    gateway.stop_process()
    gateway.start_process(
        env={"LD_PRELOAD": get_program_path("index_hang_shim"), "FAULT_FLAG": str(flag_path)}
    )
    gateway.wait_until_healthy()
    if not IS_CONTROL:
        flag_path.touch()
    cluster.submit(1)
    time.sleep(1)
    gateway.process.terminate()
    exit_seconds = wait_until(lambda: gateway.process.poll() is not None, 20)
    finish(exit_seconds, f"expected an exit within about 5 s; got {exit_seconds or 'none in 20'} s")
