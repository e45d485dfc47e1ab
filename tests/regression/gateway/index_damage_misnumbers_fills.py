"""One flipped bit in the index of a stopped gateway must not change the numbers of fills (GW15,
GW1, GW6).

The bit is in the row of the table `streams` that holds the end of client 1's `combined` stream.
"""
import sqlite3
from pathlib import Path

from cluster_harness import Cluster
from gateway_support import Gateway, start_engine, write_logins
from verdict import IS_CONTROL, fail_setup, finish

STREAM_ID = 1 << 8 | 2


def flip_end_number_bit(path: Path, bit_mask: int) -> None:
    with sqlite3.connect(f"file:{path}?immutable=1", uri=True) as database:
        page_size = database.execute("PRAGMA page_size").fetchone()[0]
        page = database.execute(
            "SELECT rootpage FROM sqlite_master WHERE name = 'streams'"
        ).fetchone()[0]
        end_number = database.execute(
            "SELECT end_number FROM streams WHERE id = ?", (STREAM_ID,)
        ).fetchone()[0]
    content = bytearray(path.read_bytes())
    cell = bytes([4, 0x80 | STREAM_ID >> 7, STREAM_ID & 0x7F, 3, 0, 1, end_number])
    content[
        content.index(cell, (page - 1) * page_size, page * page_size) + len(cell) - 1
    ] ^= bit_mask
    path.write_bytes(content)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined", 2: "answers"}, engines=[9])
    start_engine(cluster, 9)
    gateway, reference_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.wait_until_healthy()
    seller, buyer = reference_gateway.log_in(2), gateway.log_in(1)
    seller.send_orders(["SELL 1000 100"])
    seller.wait_for_messages(1)
    buyer.send_orders(["BUY 1 100"] * 10)
    if not buyer.wait_for_messages(20):
        fail_setup(f"the buyer got {len(buyer.messages)} of 20 messages")
    buyer.log_out()
    gateway.stop_process()

    if not IS_CONTROL:
        flip_end_number_bit(gateway.get_index_path(), 16)  # 21 becomes 5.
    gateway.start_process()
    gateway.wait_until_healthy()
    buyer = gateway.log_in(1)
    if not buyer.is_accepted:
        finish(True, f"expected a refusal or number 21, got {buyer.describe_state()}")
    buyer.send_orders(["BUY 7 100"])
    buyer.wait_for_messages(2)
    buyer.log_out()
    health = gateway.get_health()
    reference = reference_gateway.log_in(1, 1)
    if not reference.wait_for_messages(22):
        fail_setup(f"the reference gateway sent {len(reference.messages)} of 22 messages")
    different_numbers = [
        n for n, message in buyer.messages.items() if reference.messages.get(n) != message
    ]
    for number in different_numbers:
        print(
            f"message {number}: {buyer.messages[number]!r} here, "
            f"{reference.messages.get(number)!r} on the other gateway"
        )
    finish(
        buyer.first_number == 21 and not different_numbers,
        "expected Login Accepted at 21 and equal messages on both gateways, got "
        f"{buyer.first_number}, {len(different_numbers)} different messages and /health {health}",
    )
