"""An index with one flipped bit in its schema page must be rebuilt (GW15)."""
from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    member = gateway.log_in(1)
    member.send_orders(["BUY 1 100"] * 10)
    if not member.wait_for_messages(10):
        fail_setup("the orders were not answered")
    member.log_out()
    gateway.stop_process()

    if not IS_CONTROL:
        content = bytearray(gateway.get_index_path().read_bytes())
        content[content.index(b"next_slot")] ^= 2
        gateway.get_index_path().write_bytes(content)
    gateway.start_process()
    wait_until(lambda: gateway.get_health()[0] == 200, 20)
    member = gateway.log_in(1, 1)
    finish(
        member.wait_for_messages(10),
        f"expected a rebuilt index within 20 s, got a login that is {member.describe_state()}, "
        f"/health {gateway.get_health()} and {gateway.read_log().count('will restart')} index "
        "restarts",
    )
