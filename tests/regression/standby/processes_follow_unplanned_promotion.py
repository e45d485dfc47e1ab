"""Across an unplanned promotion, no running process joins the two histories, and all move."""
import asyncio
import shutil

import fenceline
from cluster_harness import NODES, PIPE, Cluster, run_checked, wait_until
from gateway_support import Gateway, Member, write_logins
from restore_helpers import commit_orders
from standby_site import StandbySite, read_orders
from verdict import fail_setup, fail_test, finish


def log_in_again(gateway: Gateway) -> Member:
    members: list[Member] = []

    def is_accepted() -> bool:
        members.append(gateway.log_in(2, login_timeout=30))
        return members[-1].is_accepted

    if not wait_until(is_accepted, 60):
        fail_test(f"the gateway did not move: {members[-1].describe_state()}")
    return members[-1]


async def run_scenario(cluster: Cluster) -> None:
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
    west.start_all()
    directory = cluster.root / "member"
    ignored_names = shutil.ignore_patterns("data", "bundles", "sites")
    shutil.copytree(cluster.dir, directory, ignore=ignored_names)
    write_logins(directory, {2: "answers"}, feeds=[None])
    gateway = Gateway(cluster, directory=directory)
    gateway.wait_until_healthy()
    member, feed = gateway.log_in(2, 1), gateway.log_in_to_feed(sequence_number=1)
    tail = cluster.spawn("tail", dir=directory, stdout=PIPE, stderr=PIPE)
    commit_orders(cluster, 1, size=4, prefix="kept")
    source = ("--source", "mirrors", "--mirror", 0)
    run_checked(cluster, "tail", *source, "--to", 1, "--timeout", 30, timeout=60)
    west.processes["mirror", 0].terminate()
    west.processes["mirror", 0].wait()

    client = fenceline.AsyncClient(directory, 1, should_share_links=True)
    await client.commit(b"lost")
    member.send_orders(["lost"])
    assert tail.stdout is not None
    if not feed.wait_for_messages(3, 30) or not all(tail.stdout.readline() for _ in range(3)):
        fail_setup("the consumers did not get the orders that the standby lacks")
    for node in NODES:
        cluster.kill(*node)
    west.start_servers([("mirror", 0)])
    west.wait_for_mirrors("disconnected")
    west.promote("--old-site-is-stopped")
    commit_orders(cluster, 3, size=4, prefix="new")

    try:
        outcome = await client.commit(b"stale")
        is_closed = outcome.status is not fenceline.OrderStatus.COMMITTED
    except fenceline.FencelineError as error:
        is_closed = error.code is fenceline.ErrorCode.HISTORY_CHANGED
    if not is_closed:
        fail_test("a client continued its session after a loss")
    output, errors = tail.communicate(timeout=60)
    if output or "shares only the first 1 slots" not in errors:
        fail_test(f"expected tail to stop at the loss; got {output!r} and {errors!r}")
    if not wait_until(lambda: member.is_closed and feed.is_closed, 60) or len(feed.messages) != 3:
        fail_test(f"expected both to be disconnected; got {member.describe_state()} and the feed")
    resumed_feed = gateway.log_in_to_feed(
        sequence_number=4, session_name=feed.session_name, login_timeout=60
    )
    if resumed_feed.is_accepted:
        fail_test("the feed resumed at a lost slot")

    member = log_in_again(gateway)
    member.send_orders(["member"])
    member.wait_for_messages(1, 60)
    async with fenceline.AsyncClient(directory, 1, should_resume=True) as successor:
        await successor.commit(b"successor")


with Cluster() as cluster:
    cluster.start_all()
    asyncio.run(run_scenario(cluster))
    payloads = [order["payload"] for order in read_orders(cluster)]
    expected = ["kept-0-", "new-0-", "new-1-", "new-2-", "member", "successor"]
    finish(payloads == expected, f"expected {expected}; got {payloads}")
