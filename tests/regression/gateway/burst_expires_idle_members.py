"""A burst of orders must not close the sessions of live members (LM2, GW8, CL17). Nothing fails or
pauses.

In its own network namespace, the gateway's link to the replicas carries LINK_MBIT Mbit/s.
MEMBER_COUNT members each send ORDER_COUNT orders at once. The member that logged in first sends
only heartbeats. `--control` sends the same orders at 70% of the link's rate.
"""
import resource
import socket
import struct
import subprocess
import time

from cluster_harness import Cluster
from gateway_support import PASSWORD, Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

MEMBER_COUNT, ORDER_COUNT = 1000, 3000
LINK_MBIT = 100
ORDER_BYTES, TIMEOUT_SECONDS = 64, 90
PACKET = struct.pack(">H", 1 + ORDER_BYTES) + b"U" + b"BUY 1 100".ljust(ORDER_BYTES)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def run_command(command: str) -> None:
    if subprocess.run(command.split(), stderr=subprocess.DEVNULL).returncode != 0:
        fail_setup(f"`{command}` failed")


def limit_client_ports(cluster: Cluster) -> None:
    run_command("tc qdisc add dev lo root handle 1: htb")  # Unclassified packets are not limited.
    run_command("tc class add dev lo parent 1: classid 1:2 htb rate 10gbit")
    run_command(f"tc qdisc add dev lo parent 1:2 tbf rate {LINK_MBIT}mbit burst 128kb latency 20ms")
    for port in range(cluster.base + 10, cluster.base + 15):
        run_command(
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid "
            "1:2"
        )


class BurstMember:
    def __init__(self, port: int, client: int) -> None:
        self.connection = socket.create_connection(("127.0.0.1", port))
        login = f"L{f'C{client}':<6}{PASSWORD:<10}{'':>10}{0:>20}".encode()
        self.connection.sendall(struct.pack(">H", len(login)) + login)
        if self.connection.recv(33, socket.MSG_WAITALL)[2:3] != b"A":
            fail_setup(f"the login of client {client} failed")
        self.connection.setblocking(False)
        self.output, self.input, self.sent_count, self.answer_count, self.is_closed = (
            b"",
            b"",
            0,
            0,
            False,
        )

    def exchange_packets(self, due_count: int) -> None:
        self.output += PACKET * (due_count - self.sent_count) + b"\0\1R"
        self.sent_count = due_count
        try:
            self.output = self.output[self.connection.send(self.output):]
        except OSError:
            pass
        try:
            data = self.connection.recv(1 << 20)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        self.input, self.is_closed = self.input + data, not data
        self.answer_count = self.input.count(b"\0\x0aSA")


run_command("ip link set lo up mtu 1500")
with Cluster(clients=MEMBER_COUNT + 1) as cluster:
    limit_client_ports(cluster)
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in range(MEMBER_COUNT + 1)})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    idle_member = gateway.log_in(0)
    members = [BurstMember(gateway.order_port, client) for client in range(1, MEMBER_COUNT + 1)]
    time.sleep(2)

    member_rate = (
        0.7 * LINK_MBIT * 1e6 / 8 / (ORDER_BYTES + 8) / MEMBER_COUNT if IS_CONTROL else 1e9
    )
    start_time = report_time = time.monotonic()
    answer_count = 0
    while (
        answer_count < MEMBER_COUNT * ORDER_COUNT
        and not idle_member.is_closed
        and time.monotonic() < start_time + TIMEOUT_SECONDS
    ):
        time.sleep(0.1)
        for member in members:
            if not member.is_closed:
                member.exchange_packets(
                    min(ORDER_COUNT, int(member_rate * (time.monotonic() - start_time)))
                )
        answer_count = sum(member.answer_count for member in members)
        if time.monotonic() > report_time + 2:
            report_time = time.monotonic()
            print(
                f"{report_time - start_time:.0f} s: {answer_count} answers, "
                f"{members[0].answer_count} for client 1, /health {gateway.get_health()}"
            )
    seconds = time.monotonic() - start_time
    time.sleep(1)
    finish(
        not idle_member.is_closed,
        f"expected the idle member to stay connected, got {idle_member.describe_state()} after "
        f"{seconds:.0f} s; the gateway logged {gateway.read_log().count('expired')} expired "
        "sessions",
    )
