"""GW5: a rejected login must not end the account's live connection.

Each account has a live connection, and a second login that sends over 128 KiB/s of orders until
shortly before the 5 s timeout. The accounts stop at staggered times. With --control they stop 1 s
earlier.
"""
import threading
import time
from collections.abc import Iterable

from cluster_harness import Cluster
from gateway_support import Gateway, Member, write_logins
from verdict import IS_CONTROL, fail_setup, finish

CLIENTS = range(1, 61)
ORDERS = ["x" * 8000] * 5
FIRST_STOP_SECONDS, STOP_STEP_SECONDS = 3.66 if IS_CONTROL else 4.66, 0.0015


class StreamingMember(Member):
    """Writes its first orders together with the login."""

    def send_packets(self, packets: Iterable[bytes]) -> bool:
        packets = list(packets)
        if packets[0].startswith(b"L"):
            packets += [b"U" + order.encode() for order in ORDERS]
        return super().send_packets(packets)


def stream_orders(gateway: Gateway, client: int, members: dict[int, Member]) -> None:
    stop_time = time.monotonic() + FIRST_STOP_SECONDS + client * STOP_STEP_SECONDS
    member = members[client] = StreamingMember(gateway.order_port, f"C{client}", login_timeout=0)
    while time.monotonic() < stop_time:
        member.send_orders(ORDERS)
        time.sleep(max(min(0.15, stop_time - time.monotonic()), 0))
    member.send_orders(ORDERS)
    member.login_event.wait(8)


with Cluster(clients=64) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in CLIENTS})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    live_members = {client: gateway.log_in(client) for client in CLIENTS}
    if not all(member.is_accepted for member in live_members.values()):
        fail_setup("a first login was rejected")
    new_members: dict[int, Member] = {}
    threads = [
        threading.Thread(target=stream_orders, args=(gateway, client, new_members))
        for client in CLIENTS
    ]
    for thread in threads:
        thread.start()
        time.sleep(0.1)
    for thread in threads:
        thread.join()
    time.sleep(2)
    rejected_clients = [client for client in CLIENTS if not new_members[client].is_accepted]
    ended_clients = [client for client in rejected_clients if live_members[client].is_closed]
    print({new_members[client].describe_state() for client in rejected_clients})
    print({live_members[client].describe_state() for client in ended_clients})
    finish(
        not ended_clients,
        f"expected no live connection ended by the {len(rejected_clients)} rejected logins; "
        f"got those of clients {ended_clients}",
    )
