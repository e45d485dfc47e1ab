"""Every process rolls to the test-only next release while clients of this release trade.

Half of them go back and forward again. Replica 4 lies: it writes the next release's kind of entry
before the format is active. It stays on this release with one mirror and one subscriber, so
`finalize-upgrade` must name the three, and each must stop once the operator has ignored it.
"""
import socket
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from archive_helpers import parse_rows
from cluster_harness import (
    BIN, LIGHT, NODES, NULL, PIPE, Cluster, JsonObject, Node, Process, run_checked, wait_until,
)
from gateway_support import Gateway, write_logins
from verdict import fail_test, finish

CURRENT, NEXT = BIN / "fenceline", BIN / "fenceline-next"
LIAR, OLD_MIRROR = ("replica", 4), ("mirror", 2)
ROLLED_NODES = [node for node in NODES if node != LIAR] + [("mirror", 0), ("mirror", 1)]
MEMBER_CLIENT = 3
TIMEOUT_SECONDS = 60
VERSION = subprocess.check_output([CURRENT, "--version"], text=True).strip()
TOO_OLD_ERROR = "this release reads up to format 8; upgrade this program"


def require_condition(description: str, predicate: Callable[[], object]) -> None:
    if not wait_until(predicate, TIMEOUT_SECONDS):
        fail_test(f"expected {description}; the nodes are {cluster.states()}")


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        fail_test(f"{description}: expected {str(expected)[:500]}; got {str(actual)[:500]}")


def read_complete_rows(path: Path) -> list[JsonObject]:
    return parse_rows(path.read_text().rpartition("\n")[0])


class Trader:
    """One `submit` process, and so one library session, which gets orders until it is stopped."""

    def __init__(self, client: int, program: Path) -> None:
        self.client = client
        self.path: Path = cluster.root / f"trader-{client}.output"
        self.orders: list[str] = []
        self.is_running: bool = True
        with open(self.path, "w") as output:
            self.process: Process = cluster.spawn(
                "submit", "--client", client, program=program, stdin=PIPE, stdout=output
            )
        self.thread = threading.Thread(target=self.write_orders, daemon=True)
        self.thread.start()

    def write_orders(self) -> None:
        assert self.process.stdin is not None
        while self.is_running:
            for _ in range(5):
                self.orders.append(f"{self.client}-{len(self.orders)}".ljust(100, "x"))
                print(self.orders[-1], file=self.process.stdin, flush=True)
            time.sleep(0.01)
        self.process.stdin.close()

    def wait_for_acknowledgment(self) -> None:
        size = self.path.stat().st_size
        require_condition(f"client {self.client} to trade", lambda: self.path.stat().st_size > size)


class Follower:
    """A subscriber, of which each process resumes after the last slot of the previous one."""

    def __init__(self, name: str, *options: str) -> None:
        self.path: Path = cluster.root / f"{name}.output"
        self.options = options
        self.rows: list[JsonObject] = []
        self.start_process(CURRENT)

    def start_process(self, program: Path) -> None:
        with open(self.path, "w") as output:
            self.process: Process = cluster.spawn(
                "tail", "--json", "--from", len(self.rows) + 1, *self.options,
                program=program, stdout=output, stderr=PIPE,
            )
        require_condition(f"a row in {self.path.name}", lambda: self.path.stat().st_size)

    def stop_process(self) -> None:
        self.process.kill()
        self.process.wait()
        self.rows += read_complete_rows(self.path)


def start_node(node: Node, program: Path) -> None:
    cluster.start(*node, program=program)

    # The liar's health is not required.
    def is_serving() -> bool:
        return all(cluster.get(*other, "health")[0] == 200 for other in [node, *ROLLED_NODES])

    require_condition(f"{node} to be healthy", is_serving)
    traders[0].wait_for_acknowledgment()


def roll_processes(program: Path, nodes: list[Node], rolled_followers: list[Follower]) -> None:
    for node in nodes:
        cluster.nodes[node].terminate()
        require_equal(f"the exit code of {node}", cluster.nodes[node].wait(), 0)
        start_node(node, program)
    for follower in rolled_followers:
        follower.stop_process()
        follower.start_process(program)
    gateway.stop_process()
    gateway.program = program
    gateway.start_process()
    trade_through_gateway()


def trade_through_gateway() -> None:
    """Logs in at the next answer's number, and waits for the answer to one more order."""
    gateway.wait_until_healthy(TIMEOUT_SECONDS)
    for _ in range(5):
        member = gateway.log_in(MEMBER_CLIENT, len(member_orders) + 1, login_timeout=30)
        if member.is_accepted:
            break
    member_orders.append(f"member-{len(member_orders)}")
    member.send_orders(member_orders[-1:])
    member.wait_for_messages(1, TIMEOUT_SECONDS)
    require_equal(member.describe_state(), list(member.messages), [len(member_orders)])


def sum_metric(kind: str, name: str) -> float:
    return sum(cluster.metrics(kind, index).get(name, 0) for index in range(5))


def let_liar_lead() -> None:
    def has_lost_leadership() -> bool:
        cluster.run("admin", "transfer-leadership", "--to", LIAR[1], timeout=2)
        return sum_metric("replica", name) > count

    name = 'lies_detected_total{kind="malformed_batch"}'
    count = sum_metric("replica", name)
    require_condition("a vote against the liar's batch", has_lost_leadership)
    require_condition("a correct leader", lambda: cluster.status()["leader"] != LIAR[1])


def wait_for_checkpoint() -> None:
    slot = cluster.status()["last_slot"]
    require_condition(
        f"a checkpoint after slot {slot}",
        lambda: all(cluster.metrics(*node).get("trim_slot", 0) > slot
                    for node in ROLLED_NODES if node[0] != "replica"),
    )


def finalize_upgrade(*options: object) -> tuple[int | None, list[str]]:
    """Returns the exit code, and the names of the processes that are too old."""
    exit_code, _, errors = cluster.run("admin", "finalize-upgrade", *options, program=NEXT)
    lines = [line for line in errors.splitlines() if line.endswith("reads up to format 8")]
    return exit_code, sorted(line.split(":")[0].strip().split("@")[0] for line in lines)


def require_output(text: str, program: Path, *options: object) -> None:
    def has_printed_text() -> bool:
        _, output, errors = cluster.run("admin", "finalize-upgrade", *options, program=program)
        return text in output + errors

    require_condition(f"finalize-upgrade to print {text!r}", has_printed_text)


def list_recorded_changes() -> list[Path]:
    return list((cluster.dir / "operator-log").glob("change-*"))


def require_old_processes(expected_names: list[str]) -> None:
    # A node that stalls for a second is named as unreachable, without its subscribers.
    require_condition(
        f"finalize-upgrade to name {expected_names}",
        lambda: finalize_upgrade() == (1, sorted(expected_names)),
    )
    require_equal("the active format", cluster.status()["format"] or 8, 8)


def read_log_rows(*options: str) -> list[JsonObject]:
    return parse_rows(run_checked(cluster, "tail", "--no-follow", "--json", *options, program=NEXT))


def require_too_old_error(subject: str, exit_code: int | None, text: str) -> None:
    if exit_code != 1 or TOO_OLD_ERROR not in text:
        fail_test(f"expected {subject} to fail as too old; got {exit_code}, {text[-400:]}")


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 64 << 10}) as cluster:
    archive = cluster.root / "archive"
    for index, options in enumerate([("--archive", archive), ("--upstream", 0), ()]):
        run_checked(cluster, "admin", "add-mirror", "--id", index, "--host", "127.0.0.1", *options)
        cluster.start("mirror", index)
    write_logins(cluster.dir, {MEMBER_CLIENT: "answers"})
    with open(cluster.root / "liar.log", "w") as log:
        cluster.nodes[LIAR] = cluster.spawn(
            "--id", LIAR[1], "--behavior", "later_format",
            program=BIN / "fenceline-faulty", stdin=NULL, stderr=log,
        )
    cluster.start_all()
    traders = [Trader(0, CURRENT), Trader(1, CURRENT), Trader(2, NEXT)]
    followers = [Follower("engine"), Follower("consumer", "--source", "mirrors", "--mirror", "1")]
    old_follower = Follower("old")
    gateway = Gateway(cluster)
    member_orders: list[str] = []
    trade_through_gateway()
    node_names = [f"{kind}-{index}" for kind, index in [*ROLLED_NODES, LIAR, OLD_MIRROR]]
    require_output("Format 8 is active.", CURRENT)
    require_old_processes([*node_names, "gateway", "tail", "tail", "tail"])
    all_names = [*node_names, *(f"{name}@{socket.gethostname()}" for name in ("gateway", "tail"))]
    require_output("trading would stop: 0 replicas", NEXT, "--ignore", *all_names)

    roll_processes(NEXT, ROLLED_NODES, followers)
    wait_for_checkpoint()
    roll_processes(CURRENT, ROLLED_NODES[1::2], followers[:1])
    let_liar_lead()
    wait_for_checkpoint()
    roll_processes(NEXT, ROLLED_NODES[1::2], followers[:1])
    require_old_processes(["replica-4", "mirror-2", "tail"])
    require_output("the replicas run a later release", CURRENT)
    require_equal("new records", sum_metric("memory", "next_release_written_records_total"), 0)

    name = f"tail@{socket.gethostname()}/{old_follower.process.pid}"
    old_reader = {"name": name, "version": VERSION, "newest_format": 8}
    require_condition("status to list it", lambda: old_reader in cluster.status()["readers"])
    ignore_options = ("--ignore", "replica-4", "mirror-2", name)
    require_condition("the activation", lambda: finalize_upgrade(*ignore_options)[0] == 0)
    # An interrupted command can leave its entry in the log and no record in the site directory.
    for path in list_recorded_changes():
        path.unlink()
    require_condition("a repetition to succeed", lambda: finalize_upgrade()[0] == 0)
    require_equal("a record of the activation", bool(list_recorded_changes()), True)

    old_follower.process.wait(TIMEOUT_SECONDS)
    errors = old_follower.process.communicate()[1]
    old_follower.stop_process()
    require_too_old_error("the subscriber", old_follower.process.returncode, errors)
    if f"format 9 after slot {len(old_follower.rows)}," not in errors:
        fail_test(f"expected a stop after slot {len(old_follower.rows)}; got {errors}")
    old_follower.start_process(NEXT)
    for node, log_name in ((LIAR, "liar.log"), (OLD_MIRROR, "mirror-2.log")):
        exit_code: int | None = cluster.nodes[node].wait(TIMEOUT_SECONDS)
        require_too_old_error(str(node), exit_code, (cluster.root / log_name).read_text())
        start_node(node, NEXT)

    require_condition(
        "a change in the new kind of entry",
        lambda: cluster.run("admin", "revoke-client", "--client", 9, program=NEXT)[0] == 0,
    )
    wait_for_checkpoint()
    for kind, name in (
        ("replica", "received_fields"),
        ("replica", "applied_entries"),
        ("memory", "written_records"),
    ):
        require_condition(name, lambda: sum_metric(kind, f"next_release_{name}_total") > 0)
    for node in (("memory", 0), ("mirror", 1)):
        require_condition("store format 9", lambda: cluster.metrics(*node).get("store_format") == 9)
        cluster.kill(*node)
        exit_code, _, errors = cluster.run(node[0], "--id", node[1])
        if exit_code != 1 or "has disk format version 9" not in errors:
            fail_test(f"expected this release to refuse the disk of {node}; got {errors[-400:]}")
        start_node(node, NEXT)
    trade_through_gateway()

    rows = read_log_rows("--events")
    events = [(row["client"], row["event"]) for row in rows if "event" in row]
    require_equal(
        "the events of the library clients",
        sorted(event for event in events if event[0] != MEMBER_CLIENT),
        [(trader.client, "opened") for trader in traders],
    )
    for trader in traders:
        trader.is_running = False
        require_equal(f"the exit code of client {trader.client}", trader.process.wait(), 0)
    rows = read_log_rows()
    for trader in traders:
        require_equal(
            f"the orders of client {trader.client}",
            [(row["slot"], row["payload"]) for row in rows if row["client"] == trader.client],
            [(row["slot"], order) for row, order in
             zip(read_complete_rows(trader.path), trader.orders, strict=True)],
        )
    require_equal(
        "the member's orders",
        [row["payload"] for row in rows if row["client"] == MEMBER_CLIENT],
        member_orders,
    )
    for follower in [*followers, old_follower]:
        require_condition(
            f"all rows in {follower.path.name}",
            lambda: len(follower.rows) + len(read_complete_rows(follower.path)) >= len(rows),
        )
        follower.stop_process()
        require_equal(f"the rows in {follower.path.name}", follower.rows, rows)

    def export_archive(program: Path) -> tuple[int | None, list[JsonObject], str]:
        exit_code, output, errors = cluster.run("export", "--archive", archive, program=program)
        return exit_code, parse_rows(output), errors

    require_condition("the whole archive", lambda: len(export_archive(NEXT)[1]) == len(rows))
    exit_code, exported_rows, errors = export_archive(CURRENT)
    require_too_old_error("export", exit_code, errors)
    if f"format 9 after slot {len(exported_rows)}," not in errors:
        fail_test(f"expected export to stop after slot {len(exported_rows)}; got {errors}")
    for arguments in (
        ("verify", "--archive", archive), ("verify",), ("tail", "--from", "latest"),
        ("inspect", "--from", len(rows)),
    ):
        exit_code, output, errors = cluster.run(*arguments)
        require_too_old_error(str(arguments), exit_code, output + errors)
    for arguments in (("verify", "--archive", archive), ("verify",)):
        run_checked(cluster, *arguments, program=NEXT)
    finish(True, f"{len(rows)} orders took one slot each")
