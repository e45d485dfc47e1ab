"""RD2, RD3, RD11, GW6: a lost range makes replicas deny the surviving orders before it.

Two members trade and stay connected. A later interval of the only surviving disk is damaged.
--control damages nothing.
"""
import contextlib
import shutil
from collections.abc import Callable

from cluster_harness import SMALL, Cluster, get_data_directory, run_checked, wait_until
from fenceline import Client, FencelineError
from operator_support import SoupConnection, load_account, start_gateway
from restore_helpers import (
    commit_orders,
    corrupt_segment,
    erase_node,
    read_stream,
    start_memory_nodes,
)
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10


def call_or_describe_error(function: Callable[[], object]) -> object:
    try:
        return function()
    except FencelineError as error:
        print(error.message)
        return error.code.name


with Cluster(tuning=SMALL) as cluster:
    standby_directory = cluster.root / "standby"
    shutil.copytree(cluster.dir, standby_directory, ignore=shutil.ignore_patterns("data"))
    cluster.start_all()
    gateway, port = start_gateway(cluster)
    trader = Client(cluster.dir, 1, should_resume=True)
    trader.wait_until_ready()
    trader.commit_all([b"BUY"] * ORDER_COUNT)
    member = SoupConnection(port, load_account(cluster, 2))
    answers = member.submit_orders(ORDER_COUNT)
    commit_orders(cluster, 6000)
    run_checked(cluster, "backup", "--output", cluster.root / "backup")
    for node_id in range(5):
        erase_node(cluster, node_id)
    run_checked(cluster, "restore", "--id", 4, "--input", cluster.root / "backup")
    if not IS_CONTROL:
        corrupt_segment(min(get_data_directory(cluster, 4).glob("*.seg")), 2_500_000)
    start_memory_nodes(cluster, range(5))
    print(run_checked(cluster, "admin", "accept-loss", "--keep-unproven").strip())
    if not wait_until(cluster.is_healthy, 60):
        fail_setup(f"the cluster did not become healthy: {cluster.states()}")
    delivered_count = len(read_stream(cluster)[1])
    print(f"tail delivers slots 1 to {delivered_count}")
    if delivered_count < 2 * ORDER_COUNT:
        fail_setup("the members' orders did not survive")
    trader.close()
    member.socket.close()
    # The member fails over to a gateway without an index.
    gateway.kill()
    gateway.wait()
    gateway, port = start_gateway(cluster, standby_directory)

    actual: dict[str, object] = {}
    with Client(cluster.dir, 1, is_read_only=True, timeout=10) as reader:
        actual["read_slot"] = call_or_describe_error(lambda: reader.read_slot(1).client_id)
    with contextlib.closing(Client(cluster.dir, 1, should_resume=True, timeout=10)) as resumed:
        actual["resume"] = call_or_describe_error(resumed.wait_until_ready)
        actual["history"] = call_or_describe_error(lambda: bool(resumed.read_order_history(1)))
    member = SoupConnection(port, load_account(cluster, 2), ORDER_COUNT + 1)
    actual["login"] = member.next_number or member.login_reply
    member.log_out()
    member = SoupConnection(port, load_account(cluster, 2), 1)
    replay = member.read_answers(ORDER_COUNT)
    actual["replay"] = replay == answers or [member.login_reply, *replay]
    expected = {
        "read_slot": 1,
        "resume": ORDER_COUNT,
        "history": True,
        "login": ORDER_COUNT + 1,
        "replay": True,
    }
    finish(actual == expected, f"expected {expected}; got {actual}")
