"""Feed logins that lag share a fixed amount of memory, and get every slot once they read again.

100 logins, 20 at a time, start at slot 1 of a log of 48 MB, and read nothing. With --control there
is only one.
"""
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_harness import SMALL, Cluster
from gateway_support import PASSWORD, Gateway, encode_packets, fill_log, write_logins
from verdict import IS_CONTROL, fail_setup, fail_test, finish

READER_COUNT = 1 if IS_CONTROL else 100
# The shared buffer, the backlogs and eight subscribers, and 1 MiB for each login.
MAX_GROWTH_MIB = 64 + 64 + 8 * 30 + READER_COUNT
# Those four and the shared feed's two, with two sockets for each memory node.
MAX_LINK_COUNT = (4 + 2) * 2 * 5
SLOT_COUNT = 12_000


def get_resident_mib(gateway: Gateway) -> int:
    status = Path(f"/proc/{gateway.process.pid}/status").read_text()
    return int(re.findall(r"VmRSS:\s+(\d+)", status)[0]) // 1024


def count_sockets(gateway: Gateway) -> int:
    return sum(path.is_socket() for path in Path(f"/proc/{gateway.process.pid}/fd").iterdir())


def open_idle_login(gateway: Gateway) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", gateway.feed_port), timeout=30)
    login = f"L{'FEED':<6}{PASSWORD:<10}{'':>10}{1:>20}99999"
    connection.sendall(encode_packets([login.encode()]))
    if connection.recv(33, socket.MSG_WAITALL)[2:3] != b"A":
        fail_setup("a feed login was not accepted")
    return connection


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {15: "answers"}, feeds=[None])
    gateway = Gateway(cluster, options=("--threads", 2))
    fill_log(cluster, removed_slot=0)
    gateway.wait_until_healthy(60)
    start_mib, start_socket_count = get_resident_mib(gateway), count_sockets(gateway)
    with ThreadPoolExecutor(20) as executor:
        connections = list(executor.map(open_idle_login, [gateway] * READER_COUNT))
    fill_log(cluster, removed_slot=0)
    time.sleep(1)
    growth_mib = get_resident_mib(gateway) - start_mib
    if growth_mib > MAX_GROWTH_MIB:
        fail_test(f"expected growth of at most {MAX_GROWTH_MIB} MiB; got {growth_mib} MiB")
    link_count = count_sockets(gateway) - start_socket_count - READER_COUNT
    if link_count > MAX_LINK_COUNT:
        fail_test(f"expected at most {MAX_LINK_COUNT} sockets to memory nodes; got {link_count}")

    # More logins than permits replay at once, and then follow the live stream.
    members = [gateway.log_in_to_feed(sequence_number=9000 - 500 * index) for index in range(6)]
    cluster.submit()
    for member in members:
        expected_slots = list(range(member.first_number or 1, SLOT_COUNT + 2))
        member.wait_for_messages(len(expected_slots), 60)
        if [int.from_bytes(text[1:9]) for text in member.messages.values()] != expected_slots:
            fail_test(f"expected {len(expected_slots)} slots; got {len(member.messages)}")
    slots: list[int] = []
    with connections[0].makefile("rb") as stream:
        while len(slots) <= SLOT_COUNT and (packet := stream.read(int.from_bytes(stream.read(2)))):
            slots += [int.from_bytes(packet[2:10])] if packet[:1] == b"S" else []
    finish(
        slots == list(range(1, SLOT_COUNT + 2)),
        f"expected {SLOT_COUNT + 1} slots in order; got {len(slots)}, and {growth_mib} MiB growth",
    )
