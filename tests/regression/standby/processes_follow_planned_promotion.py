"""Running clients, consumers and gateway members continue across two planned promotions.

They start before any standby exists, and get only the cluster files from before each promotion.
Orders are pending during the promotions, and each is delivered exactly once.
"""
import json
import shutil
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import fenceline
from cluster_harness import PIPE, Cluster, run_checked, wait_until
from gateway_support import Gateway, write_logins
from standby_site import StandbySite, read_orders
from verdict import fail_setup, fail_test, finish

committed_slots: dict[str, int] = {}


def commit_until(client: fenceline.Client, is_done: threading.Event) -> None:
    while not is_done.is_set():
        payloads = [f"python-{len(committed_slots) + index}" for index in range(5)]
        outcomes = client.commit_all(payload.encode() for payload in payloads)
        for payload, outcome in zip(payloads, outcomes, strict=True):
            if outcome.status is not fenceline.OrderStatus.COMMITTED:
                raise AssertionError(f"{payload} is {outcome.status.name}: {outcome.reason}")
            committed_slots[payload] = outcome.slot
        is_done.wait(0.005)


def wait_for_orders(order_count: int, trading: Future[None]) -> None:
    wait_until(lambda: len(committed_slots) >= order_count or trading.done(), 60)
    if len(committed_slots) < order_count:
        fail_test(f"the client did not continue: {trading.exception(0)}")


def read_through(subscriber: fenceline.Subscriber, last_payload: bytes) -> list[str]:
    payloads: list[str] = []
    for order in subscriber.iterate_orders():
        payloads.append(order.payload.decode())
        if order.payload == last_payload:
            break
    return payloads


with ThreadPoolExecutor() as pool, Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "add-subscriber", "--name", "risk")
    run_checked(cluster, "admin", "add-client", "--client", 20)
    directory = cluster.root / "member"
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data", "bundles"))
    write_logins(directory, {2: "answers"}, feeds=[None])
    gateway = Gateway(cluster, directory=directory)
    gateway.wait_until_healthy()
    member, feed = gateway.log_in(2, 1), gateway.log_in_to_feed(sequence_number=1)
    submit = cluster.spawn("submit", "--client", 3, dir=directory, stdin=PIPE, stdout=PIPE)
    subscriber = fenceline.Subscriber(directory, 1, name="risk", timeout=60)
    subscribed_payloads = pool.submit(read_through, subscriber, b"last")
    client = fenceline.Client(directory, 20, has_lease=True)
    is_done = threading.Event()
    trading = pool.submit(commit_until, client, is_done)
    try:
        member.send_orders(["member-1"])
        if not member.wait_for_messages(1, 30):
            fail_setup(f"the member got no answer: {member.describe_state()}")

        old_servers = list(cluster.nodes.values())
        for name, base_port in (("west", cluster.base + 100), ("east", cluster.base)):
            sizes = ("--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
            site = StandbySite(cluster, name, *sizes, "--base-port", base_port)
            site.start_all()
            shutil.copy(cluster.dir / "cluster.toml", directory / "new.toml")
            (directory / "new.toml").rename(directory / "cluster.toml")
            site.promote()
            member.send_orders([f"member-{name}"])
            for server in old_servers:
                server.kill()
                server.wait()
            old_servers = list(site.processes.values())
            wait_for_orders(len(committed_slots) + 50, trading)
            if not member.wait_for_messages(2 if name == "west" else 3, 60):
                fail_test(f"the member did not continue at {name}: {member.describe_state()}")
            site.wait_for_backfill()
    finally:
        is_done.set()
    trading.result()
    output = submit.communicate("last\n", timeout=60)[0]
    last_slot = json.loads(output)["slot"]

    expected = [order["payload"] for order in read_orders(cluster)]
    other_payloads = ("member-1", "member-west", "member-east", "last")
    if sorted(expected) != sorted([*committed_slots, *other_payloads]) or any(
        expected[slot - 1] != payload for payload, slot in committed_slots.items()
    ):
        fail_test("the log does not hold each order once, at its acknowledged slot")
    if subscribed_payloads.result(60) != expected:
        fail_test("the Python subscriber has a gap or a repeat")
    if not feed.wait_for_messages(last_slot, 60) or any(
        not feed.messages[slot].endswith(payload.encode())
        for slot, payload in enumerate(expected, 1)
    ):
        fail_test(f"the feed has a gap or a repeat: {feed.describe_state()}")

    member.log_out()
    resumed = gateway.log_in(2, 3, session_name=member.session_name, login_timeout=60)
    finish(
        resumed.wait_for_messages(1, 60) and resumed.messages == {3: member.messages[3]},
        f"expected answer 3 under the old session name; got {resumed.describe_state()}",
    )
