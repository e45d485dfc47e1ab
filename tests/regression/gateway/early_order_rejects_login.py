"""An order that precedes Login Accepted rejects the whole login, and never commits.

If it has arrived when the login is read, the account's live connection continues. Heartbeats and
Debug packets may precede Login Accepted. With --control every early order is a Debug packet.
"""
import signal
import time
from collections.abc import Iterable

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, Member, encode_packets, read_log_records, write_logins
from verdict import IS_CONTROL, fail_setup, fail_test, finish

EARLY_PACKET = b"+early" if IS_CONTROL else b"Uearly"


class PipeliningMember(Member):
    """Writes 600 early packets together with its login."""

    def send_packets(self, packets: Iterable[bytes]) -> bool:
        packets = list(packets)
        return super().send_packets(packets + [EARLY_PACKET] * 600 * packets[0].startswith(b"L"))


def check_answer(member: Member, description: str) -> None:
    wait_until(lambda: member.is_accepted or member.is_closed, 20)
    is_rejected = member.rejection == "S" and "Login Accepted" in "".join(member.debug_texts)
    if not (member.is_accepted if IS_CONTROL else is_rejected):
        fail_test(f"{description}: expected a rejection; got {member.describe_state()}")


def signal_memory_nodes(cluster: Cluster, signal_number: int) -> None:
    for index in range(5):
        cluster.nodes["memory", index].send_signal(signal_number)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(1, 6), "answers"))
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    live_members = [gateway.log_in(client) for client in (1, 2)]
    if not all(member.is_accepted for member in live_members):
        fail_setup("a first login was rejected")

    check_answer(PipeliningMember(gateway.order_port, "C1"), "orders with the login")

    gateway.process.send_signal(signal.SIGSTOP)
    member = gateway.log_in(2, login_timeout=0)
    early_bytes = encode_packets([b"R"] * 10_000 + [EARLY_PACKET])
    member.connection.sendall(early_bytes[:-7])
    gateway.process.send_signal(signal.SIGCONT)
    time.sleep(0.5)
    member.connection.sendall(early_bytes[-7:])
    check_answer(member, "the first byte of an order behind heartbeats")

    signal_memory_nodes(cluster, signal.SIGSTOP)
    member, harmless_member = (gateway.log_in(client, login_timeout=0.3) for client in (3, 4))
    member.send_packets([EARLY_PACKET])
    harmless_member.send_packets([b"R", b"+text"])
    signal_memory_nodes(cluster, signal.SIGCONT)
    check_answer(member, "an order during the opening")

    harmless_member.login_event.wait(20)
    trading_members = [harmless_member] + ([] if IS_CONTROL else live_members)
    for member in trading_members:
        member.send_orders(["timely"])
        if not member.wait_for_messages(1, 30):
            fail_test(f"expected an answer; got {member.describe_state()}")
    payloads = [record["payload"] for record in read_log_records(cluster) if "slot" in record]
    finish(
        payloads == ["timely"] * len(trading_members),
        f"expected only the {len(trading_members)} timely orders; got {payloads[:5]}",
    )
