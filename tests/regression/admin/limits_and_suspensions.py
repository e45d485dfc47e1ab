"""A limit holds for `submit`, Python and the gateway. A halt closes sessions and keeps the keys.

Two replicas lie throughout. A stall can only lower a rate, so the test bounds rates from above.
"""
import json
import time

import fenceline
from cluster_harness import BIN, NULL, Cluster, JsonObject, run_checked, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from restore_helpers import require_refusal
from verdict import fail_test, finish

LIMIT, ORDER_COUNT = 200, 300
SUBMITTER, MEMBER, LIBRARY_CLIENT, ENGINE = 1, 2, 3, 4


def expect_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        fail_test(f"expected {subject} to be {expected!r}; got {actual!r}")


def expect_limited(subject: str, start_time: float) -> None:
    rate = ORDER_COUNT / (time.monotonic() - start_time)
    if rate > 1.1 * LIMIT:
        fail_test(f"expected at most {LIMIT} orders/s from {subject}; got {rate:.0f}")


def list_clients() -> list[JsonObject]:
    return list(json.loads(run_admin(cluster, "list-clients", "--json"))["clients"])


with Cluster(clients=5) as cluster:
    for replica_id in (3, 4):
        options = ("--cluster", cluster.dir, "--id", replica_id, "--behavior", "false_ack")
        cluster.nodes["replica", replica_id] = cluster.popen(
            [BIN / "fenceline-faulty", *options], stdout=NULL, stderr=NULL
        )
    cluster.start_all()
    write_logins(cluster.dir, {MEMBER: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)

    require_refusal(cluster.run("admin", "set-limit", "--client", 9), "never registered")
    require_refusal(cluster.run("admin", "suspend-client", "--all", "--except", 9), "never regist")
    for arguments in (
        ("set-limit", "--client", 1, "--orders-per-second", 0),
        ("set-limit", "--client", 1, "--bytes-per-second", -1),
        ("suspend-client",),
        ("suspend-client", "--client", 1, "--all"),
        ("suspend-client", "--client", 1, "--except", 2),
    ):
        if cluster.run("admin", *arguments)[0] in (0, None):
            fail_test(f"expected a usage error from {arguments}")
    expect_equal("the logged changes", list((cluster.dir / "operator-log").glob("change-*")), [])

    for client_id in (SUBMITTER, MEMBER):
        run_admin(cluster, "set-limit", "--client", client_id, "--orders-per-second", LIMIT)
    run_admin(cluster, "set-limit", "--client", LIBRARY_CLIENT, "--bytes-per-second", 10)
    expect_equal(
        "the limit",
        list_clients()[SUBMITTER]["limit"],
        {"orders_per_second": LIMIT, "bytes_per_second": None},
    )

    start_time = time.monotonic()
    code, output, errors = cluster.submit(ORDER_COUNT, client=SUBMITTER, timeout=60)
    expect_equal("submit's result", (code, len(output.splitlines()), errors), (0, ORDER_COUNT, ""))
    expect_limited("submit", start_time)

    member = gateway.log_in(MEMBER, login_timeout=30)
    start_time = time.monotonic()
    member.send_orders(["order"] * 70_000)
    expect_equal("the gateway's answers", member.wait_for_messages(ORDER_COUNT, 60), True)
    expect_limited("the gateway", start_time)
    if not wait_until(lambda: list_clients()[MEMBER]["rate"]["orders_per_second"] > 0, 30):
        fail_test(f"expected a rate of client {MEMBER}; got {list_clients()}")
    metric_name = f'busiest_client_orders_per_second{{client="{MEMBER}"}}'
    if not wait_until(lambda: metric_name in cluster.metrics("replica", 0), 30):
        fail_test(f"expected the metric {metric_name}")

    run_admin(cluster, "set-limit", "--client", 0, "--bytes-per-second", 1)
    if not wait_until(lambda: "limit of 1 bytes/s" in cluster.submit(2, 8000, timeout=1)[2], 30):
        fail_test("expected the timeout of submit to name the limit")

    outcomes: list[fenceline.OrderOutcome] = []
    with fenceline.Client(cluster.dir, LIBRARY_CLIENT, on_outcome=outcomes.append) as client:
        client.commit(b"first")
        # It would wait for 800 s.
        client.submit(b"x" * 8000)
        run_admin(cluster, "suspend-client", "--all", "--except", 0, ENGINE)
        try:
            client.commit(b"last")
            fail_test("expected the halt to refuse the pending orders")
        except fenceline.FencelineError as error:
            expect_equal("the error code", error.code, fenceline.ErrorCode.SUSPENDED)
    expect_equal("the waiting order", outcomes[1].status, fenceline.OrderStatus.REFUSED)
    if not wait_until(lambda: member.is_closed, 30) or "suspended" not in str(member.debug_texts):
        fail_test(f"expected a close that names the suspension; got {member.describe_state()}")
    expect_equal("the rejection", gateway.log_in(MEMBER, login_timeout=30).rejection, "S")
    require_refusal(cluster.submit(client=SUBMITTER, timeout=60), "suspended")
    expect_equal("the engine's exit code", cluster.submit(client=ENGINE, timeout=60)[0], 0)
    expect_equal(
        "the states",
        [row["state"] for row in list_clients()],
        ["active", "suspended", "suspended", "suspended", "active"],
    )
    causes = read_close_causes(cluster)
    expect_equal("the causes", (causes[MEMBER], causes[LIBRARY_CLIENT]), (["suspended"],) * 2)

    run_admin(cluster, "resume-client", "--all", "--except", SUBMITTER)
    run_admin(cluster, "set-limit", "--client", MEMBER)
    next_member = gateway.log_in(MEMBER, login_timeout=30)
    expect_equal("the next sequence number", next_member.first_number, len(member.messages) + 1)
    table = run_checked(cluster, "admin", "list-clients").splitlines()
    finish(
        "suspended" in table[1 + SUBMITTER] and "no limit" in table[1 + MEMBER],
        f"expected client {SUBMITTER} suspended and client {MEMBER} unlimited; got {table}",
    )
