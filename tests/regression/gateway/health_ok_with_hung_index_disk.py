"""GW15: /health must name an index disk that hangs, as it names a full one.

With --control, no write blocks, and the gateway must stay healthy.
"""

from cluster_harness import Cluster, get_program_path, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_test, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway, flag_path = Gateway(cluster), cluster.root / "fault"
    gateway.stop_process()
    gateway.start_process(
        env={"LD_PRELOAD": get_program_path("index_hang_shim"), "FAULT_FLAG": str(flag_path)}
    )
    gateway.wait_until_healthy(60)
    if not IS_CONTROL:
        flag_path.touch()
    cluster.submit(1)
    # An update starts within 5 s, and a replay from the file times out after 10 s.
    is_reported = wait_until(lambda: "disk" in gateway.get_health()[1], 25)
    health = gateway.get_health()
    flag_path.unlink(missing_ok=True)
    if not wait_until(lambda: gateway.get_health()[0] == 200, 30):
        fail_test(f"expected status 200 with a working disk; got {gateway.get_health()}")
    finish(
        bool(is_reported) != IS_CONTROL,
        f"expected /health to name the disk only while it hangs; got {health}",
    )
