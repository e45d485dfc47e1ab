"""GW5, GW6: a login that a link cut has delayed must not replace a later login elsewhere.

The first gateway's host answers with SYN cookies, and TCP timestamps are off. The member's link to
it fails directly after connect() returns, for 6.5 s. With --control there are no SYN cookies.
"""
import ctypes
import os
import socket
import subprocess
import time
from pathlib import Path
from unittest import mock

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER = "BUY 1 100"
GATEWAY_ADDRESS, OUTAGE_SECONDS = "10.9.0.1", 6.5


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def create_socket_in_namespace(process_id: int) -> socket.socket:
    set_namespace = ctypes.CDLL(None).setns
    own_namespace = os.open("/proc/self/ns/net", os.O_RDONLY)
    set_namespace(os.open(f"/proc/{process_id}/ns/net", os.O_RDONLY), 0)
    connection = socket.socket()
    set_namespace(own_namespace, 0)
    return connection


if os.getppid() > 1:
    fail_setup("this test changes sysctls; start it with tests/regression/run")

with Cluster() as cluster:
    member_host = cluster.popen(["unshare", "--net", "sleep", "120"]).pid
    cluster.start_all()
    run_shell(
        f"ip link add gateway0 type veth peer name member0 netns {member_host} && "
        f"ip address add {GATEWAY_ADDRESS}/24 dev gateway0 && ip link set gateway0 up && "
        f"nsenter -t {member_host} -n sh -c "
        "'ip address add 10.9.0.2/24 dev member0 && ip link set member0 up'"
    )
    if not IS_CONTROL:
        Path("/proc/sys/net/ipv4/tcp_syncookies").write_text("2")
    Path("/proc/sys/net/ipv4/tcp_timestamps").write_text("0")
    write_logins(cluster.dir, {1: "answers"})
    gateway = Gateway(cluster, 0, ("--threads", 1, "--listen-host", GATEWAY_ADDRESS))
    other_gateway = Gateway(cluster, 1)
    gateway.wait_until_healthy(60)
    run_shell(
        "nft 'table inet cut { chain input { type filter hook input priority 0; "
        f"tcp dport {gateway.order_port} tcp flags & syn == 0 drop; }}; }}'"
    )
    old_socket = create_socket_in_namespace(member_host)
    old_socket.connect((GATEWAY_ADDRESS, gateway.order_port))
    start_time = time.monotonic()
    with mock.patch("socket.create_connection", return_value=old_socket):
        old_member = gateway.log_in(1, login_timeout=0)
    old_member.send_orders([ORDER])
    time.sleep(2)  # The member's login timeout.
    new_member = other_gateway.log_in(1)
    if new_member.first_number != 1:
        fail_setup(f"the later login is {new_member.describe_state()}")
    new_member.send_orders([ORDER])
    if not new_member.wait_for_messages(1):
        fail_setup("the resent order has no answer")
    time.sleep(start_time + OUTAGE_SECONDS - time.monotonic())
    run_shell("nft delete table inet cut")
    if not wait_until(lambda: old_member.is_closed or old_member.messages, 30):
        fail_setup("the earlier login never reached the gateway")
    time.sleep(1)
    slots = [record["slot"] for record in read_log_records(cluster) if "payload" in record]
    finish(
        slots == [1] and not new_member.is_closed,
        f"expected the order in slots [1] and an open later connection; got slots {slots}, "
        f"later login {new_member.describe_state()}, earlier login {old_member.describe_state()}",
    )
