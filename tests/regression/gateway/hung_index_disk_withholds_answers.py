"""GW3, GW15: an `answers` member must get its answers while the index's disk hangs.

The member has 10 earlier orders, logs in at sequence number 10, and sends 10 more. With --control,
no write blocks.
"""
import time

from cluster_harness import Cluster, get_program_path
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ANSWER_TIMEOUT = 40

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, flag_path = Gateway(cluster), cluster.root / "fault"
    gateway.stop_process()
    gateway.start_process(
        env={"LD_PRELOAD": get_program_path("index_hang_shim"), "FAULT_FLAG": str(flag_path)}
    )
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    member.send_orders(["earlier"] * 10)
    if not member.wait_for_messages(10, 60):
        fail_setup("the earlier orders were not answered")
    member.log_out()
    time.sleep(6)  # The index starts an update every 5 s.
    if not IS_CONTROL:
        flag_path.touch()
    cluster.submit(1)
    time.sleep(6)
    member = gateway.log_in(1, 10)
    member.send_orders(["later"] * 10)
    finish(
        member.wait_for_messages(11, ANSWER_TIMEOUT),
        f"expected 11 answers within {ANSWER_TIMEOUT} s; got {len(member.messages)} on a "
        f"connection that is {member.describe_state()}",
    )
