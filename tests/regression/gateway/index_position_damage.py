"""One flipped bit in the position of a stopped gateway's index must not change its messages (GW15,
GW1, GW3).

The bit raises `state.next_slot`, so the index skips orders that were committed on another gateway.
"""
import sqlite3
from pathlib import Path

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish


def flip_next_slot_bit(path: Path, bit_mask: int) -> None:
    with sqlite3.connect(f"file:{path}?immutable=1", uri=True) as database:
        page_size = database.execute("PRAGMA page_size").fetchone()[0]
        page = database.execute(
            "SELECT rootpage FROM sqlite_master WHERE name = 'state'"
        ).fetchone()[0]
        next_slot = database.execute("SELECT next_slot FROM state").fetchone()[0]
    content = bytearray(path.read_bytes())
    content[content.index(bytes([next_slot]), page * page_size - 32, page * page_size)] ^= bit_mask
    path.write_bytes(content)


def commit_orders(gateway: Gateway, order_count: int) -> dict[int, bytes]:
    member = gateway.log_in(1)
    member.send_orders(["BUY 1 100"] * order_count)
    if not member.wait_for_messages(order_count):
        fail_setup(f"{len(member.messages)} of {order_count} orders were answered")
    member.log_out()
    return member.messages


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers"})
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    expected_answers = commit_orders(gateway, 20)
    gateway.wait_until_healthy()
    gateway.log_in(1, 1).wait_for_messages(20)
    gateway.stop_process()
    expected_answers |= commit_orders(other_gateway, 40)

    if not IS_CONTROL:
        flip_next_slot_bit(gateway.get_index_path(), 32)  # 21 becomes 53.
    gateway.start_process()
    gateway.wait_until_healthy()
    member = gateway.log_in(1, 1)
    member.wait_for_messages(60)
    wrong_numbers = [n for n, message in member.messages.items() if message != expected_answers[n]]
    finish(
        not wrong_numbers,
        "expected the 60 acknowledged orders to be answered with their slots, got "
        f"{len(wrong_numbers)} other answers {set(member.messages[n] for n in wrong_numbers)} and "
        f"/health {gateway.get_health()}",
    )
