"""GW11: damage in one member's old message must not delete the other members' intact streams.

Retention has removed slot 1. One bit of client 1's only message is flipped in the index, and that
member requests a replay. Client 2 then logs in for new messages. With --control no bit is flipped.
"""
import time

from cluster_harness import SMALL, Cluster
from fenceline import Client
from gateway_support import Gateway, fill_log, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined", 2: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    with Client(cluster.dir, 9) as engine:
        engine.submit_message(1, b"FILL 1 100")
        engine.submit_message(2, b"FILL 1 200")
    fill_log(cluster, removed_slot=2)
    time.sleep(1)
    gateway.stop_process()
    index_path = gateway.get_index_path()
    if not IS_CONTROL:
        index_path.write_bytes(index_path.read_bytes().replace(b"MFILL 1 100", b"MFILL 1 101"))
    gateway.start_process()
    gateway.wait_until_healthy(60)
    other_member = gateway.log_in(2, 1)
    if not other_member.wait_for_messages(1):
        fail_setup(other_member.describe_state())
    gateway.log_in(1, 1)
    time.sleep(5)
    was_closed = other_member.is_closed
    later_login = gateway.log_in(2)
    finish(
        later_login.first_number == 2,
        f"expected client 2's login at number 2; got {later_login.describe_state()}; its earlier "
        f"connection was closed: {was_closed}",
    )
