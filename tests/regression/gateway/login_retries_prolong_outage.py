"""Trading must resume within 5 s of a repair, although members retried their logins (P5, CO1, DS6).

Three memory nodes have full disks. The gateway rejects each login after 5 s, and the member logs in
again, as the Debug packet tells it to.
The ingresses must not keep the openings of the rejected logins: after 8 minutes, those of 2,000
members delay the recovery beyond 5 s.
"""
import asyncio
import struct
import subprocess
import time

from cluster_harness import LIGHT, NULL, Cluster, get_data_directory, get_memory_states
from gateway_support import PASSWORD, Gateway, write_logins
from storage_faults import MIB, SizedDisks
from verdict import fail_setup, finish

MEMBER_COUNT = 200
LIVE_MEMBER_COUNT = 10
OPENING_BYTES = 190
TUNING = {**LIGHT, "segment_bytes": 16 * MIB}


def encode_packet(text: str) -> bytes:
    return struct.pack(">H", len(text)) + text.encode()


async def commit_order(port: int, client: int, start_delay: float) -> float:
    """Logs in until the gateway has answered one order. Returns the time of that answer."""
    await asyncio.sleep(start_delay)
    while True:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(encode_packet(f"LC{client:<5}{PASSWORD:<10}{'':>10}{0:>20}"))
        try:
            while True:
                size = struct.unpack(">H", await reader.readexactly(2))[0]
                packet_type = (await reader.readexactly(size))[:1]
                if packet_type == b"S":
                    connections.append(writer)
                    return time.monotonic()
                writer.write(encode_packet("UBUY 1 100" if packet_type == b"A" else "R"))
        except (asyncio.IncompleteReadError, ConnectionError):
            writer.close()


def sum_metric(name: str) -> int:
    return int(sum(cluster.metrics("replica", index).get(name, 0) for index in range(5)))


def fill_disks() -> None:
    for index in range(3):
        filler_path = get_data_directory(cluster, index) / "filler"
        subprocess.run(["cp", "/dev/zero", filler_path], stderr=NULL)
    cluster.submit(10_000, size=8000, timeout=5)  # Fills the preallocated segments.
    if get_memory_states(cluster)[:3] != ["disk_full"] * 3:
        fail_setup(f"the disks did not fill: {cluster.states()}")


async def run_outage() -> tuple[bool, str]:
    tasks = [
        asyncio.create_task(commit_order(gateway.order_port, 1 + index, 5 * index / MEMBER_COUNT))
        for index in range(MEMBER_COUNT)
    ]
    await asyncio.sleep(10)
    first_bytes = sum_metric("queued_submission_bytes")
    await asyncio.sleep(20)
    growth = sum_metric("queued_submission_bytes") - first_bytes
    for index in range(3):
        (get_data_directory(cluster, index) / "filler").unlink()
    await asyncio.sleep(5)
    done_count = sum(task.done() and not task.exception() for task in tasks) + sum(
        bool(member.messages) and not member.is_closed for member in live_members
    )
    return growth < MEMBER_COUNT * OPENING_BYTES and done_count == client_count - 1, (
        f"expected the queues to grow by under one opening per member, and {client_count - 1} "
        f"members to trade within 5 s of the repair; got {growth} bytes and {done_count}"
    )


client_count = 1 + MEMBER_COUNT + LIVE_MEMBER_COUNT
# Keeps the connections of the members that have traded open.
connections: list[asyncio.StreamWriter] = []
with Cluster(clients=client_count, tuning=TUNING) as cluster, SizedDisks(
    cluster, dict.fromkeys(range(3), 512 * MIB)
):
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(range(1, client_count), "answers"))
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    live_members = [gateway.log_in(client) for client in range(1 + MEMBER_COUNT, client_count)]
    fill_disks()
    for live_member in live_members:
        live_member.send_orders(["BUY 1 100"])
    finish(*asyncio.run(run_outage()))
