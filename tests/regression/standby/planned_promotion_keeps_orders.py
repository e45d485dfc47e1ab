"""A planned promotion under load, with two liars and two dead memory nodes, loses nothing."""
import json
import threading

from cluster_harness import BIN, NULL, PIPE, SMALL, Cluster, run_checked, wait_until, write_line
from restore_helpers import commit_orders, require_refusal
from standby_site import StandbySite, read_orders, require_prefix
from verdict import fail_setup, fail_test, finish

LIARS = (0, 1)
acknowledged: dict[int, str] = {}


def submit_until(cluster: Cluster, client: int, is_done: threading.Event) -> None:
    """Records each acknowledgment. `submit` may end when the old site is sealed."""
    process = cluster.spawn("submit", "--client", client, stdin=PIPE, stdout=PIPE, stderr=NULL)
    assert process.stdout is not None
    line_count = 0
    try:
        while not is_done.is_set():
            for _ in range(20):
                line_count += 1
                write_line(process, f"{client}-{line_count}")
            for _ in range(20):
                answer = json.loads(process.stdout.readline() or '{"line": 0}')
                if "slot" not in answer:
                    return
                acknowledged[answer["slot"]] = f"{client}-{answer['line']}"
    except BrokenPipeError:
        pass
    finally:
        process.kill()


with Cluster(tuning=SMALL) as cluster:
    for index in LIARS:
        cluster.nodes["replica", index] = cluster.popen(
            [BIN / "fenceline-faulty", "--cluster", cluster.dir, "--id", index],
            stdin=PIPE,
            stderr=NULL,
        )
    cluster.start_all()
    first_slot = commit_orders(cluster, 5000)
    west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3)
    west.start_all()
    run_checked(cluster, "admin", "revoke-client", "--client", 9)
    run_checked(cluster, "admin", "set-retention", "--max-age", "30d")
    old_orders = read_orders(cluster)

    for index in (3, 4):
        cluster.kill("memory", index)
    for index in LIARS:
        write_line(cluster.nodes["replica", index], "equivocate")
    is_done = threading.Event()
    traders = [
        threading.Thread(target=submit_until, args=(cluster, client, is_done), daemon=True)
        for client in (1, 2, 3)
    ]
    for trader in traders:
        trader.start()
    if not wait_until(lambda: len(acknowledged) > 200, 60):
        fail_setup("the old site does not trade")
    report = west.promote()
    is_done.set()
    if "No acknowledged order is lost" not in report or "keeps 30d" not in report:
        fail_test(f"expected no loss and the retention rule; got {report!r}")
    if west.promote() != report:
        fail_test("a repeated command printed another report")

    last_slot = commit_orders(cluster, 10)
    require_refusal(cluster.submit(client=9), "revoked")
    west.wait_for_backfill()
    west.kill_servers(west.list_servers("mirror"))
    run_checked(cluster, "verify")
    recorded = dict(acknowledged)
    orders = read_orders(cluster)
    require_prefix(orders, old_orders)
    payloads = {order["slot"]: order["payload"] for order in orders}
    lost_slots = [slot for slot, payload in recorded.items() if payloads.get(slot) != payload]
    finish(
        not lost_slots and len(orders) >= last_slot > first_slot,
        f"expected all {len(recorded)} acknowledged orders; slots {lost_slots[:10]} differ",
    )
