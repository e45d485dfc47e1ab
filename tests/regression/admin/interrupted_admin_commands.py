"""Each `admin` command, and `init`, is killed at seeded points and repeated. The result must be
that of one uninterrupted run, except that a key which has reached a bundle is replaced too.
"""
import shutil
import tomllib
from typing import Any

from cluster_harness import BIN, NULL, Cluster, run_checked, wait_until
from interruption import draw_call_numbers, interrupt_command, make_environment, repeat_command
from verdict import IS_CONTROL, fail_test, finish


def run_twice(cluster: Cluster, call_number: int, *arguments: object) -> bool:
    """Returns whether the first run was killed."""
    was_killed = interrupt_command(cluster, call_number, "admin", *arguments)
    if was_killed:
        repeat_command(cluster, call_number, "admin", *arguments)
    return was_killed


def load_config(cluster: Cluster) -> dict[str, Any]:
    return tomllib.loads((cluster.dir / "cluster.toml").read_text())


def read_bundle_key(cluster: Cluster, kind: str) -> str:
    path = cluster.dir / f"bundles/127.0.0.1/keys/{kind}-4.key"
    return path.read_text() if path.exists() else ""


def check_client_commands(cluster: Cluster, call_number: int) -> bool:
    client_id = 100 + call_number
    member_directory = cluster.root / "member"
    option = ("--client", client_id)
    key = run_checked(cluster, "keygen", *option, dir=member_directory).strip()
    shutil.copy(cluster.dir / "cluster.toml", member_directory)
    was_killed = False
    for directory, arguments in (
        (cluster.dir, ()),
        (cluster.dir, ("--replace-key",)),
        (member_directory, ("--replace-key", "--public-key", key)),
    ):
        was_killed |= run_twice(cluster, call_number, "add-client", *option, *arguments)
        if cluster.submit(client=client_id, dir=directory, timeout=30)[0] != 0:
            fail_test(f"after a kill of add-client {arguments} at call {call_number}, no key works")
    was_killed |= run_twice(cluster, call_number, "revoke-client", *option)
    if cluster.submit(client=client_id, dir=member_directory, timeout=0.5)[0] == 0:
        fail_test(f"after a kill of revoke-client at call {call_number}, the client trades")
    return was_killed


def check_node_commands(cluster: Cluster, call_number: int) -> bool:
    was_killed = False
    for kind, command, table in (
        ("replica", "replace-replica", "replicas"),
        ("memory", "replace-memory-node", "memory_nodes"),
    ):
        expected_version = load_config(cluster)[table][4]["key_version"] + 1
        old_key = read_bundle_key(cluster, kind)
        if interrupt_command(cluster, call_number, "admin", command, "--id", 4):
            was_killed = True
            exposed_key = read_bundle_key(cluster, kind)
            expected_version += exposed_key != old_key
            repeat_command(cluster, call_number, "admin", command, "--id", 4)
            if read_bundle_key(cluster, kind) == exposed_key:
                fail_test(f"after a kill at call {call_number}, {command} kept the bundle's key")
        cluster.kill(kind, 4)
        cluster.start(kind, 4)
        version = load_config(cluster)[table][4]["key_version"]
        if version != expected_version or not wait_until(cluster.is_healthy, 60):
            fail_test(
                f"after a kill of {command} at call {call_number}, expected key_version "
                f"{expected_version} and healthy nodes; got {version} and {cluster.states()}"
            )
    successor = call_number % 4
    was_killed |= run_twice(cluster, call_number, "transfer-leadership", "--to", successor)
    max_bytes = 10**12 + call_number
    was_killed |= run_twice(cluster, call_number, "set-retention", "--max-bytes", max_bytes)
    if not wait_until(lambda: cluster.status()["retention"]["max_bytes"] == max_bytes, 30):
        fail_test(f"after a kill of set-retention at call {call_number}, the rule is not set")
    was_killed |= run_twice(cluster, call_number, "move-replica", "--id", 3, "--host", "127.0.0.1")
    if load_config(cluster) != tomllib.loads(
        (cluster.dir / "bundles/127.0.0.1/cluster.toml").read_text()
    ):
        fail_test(f"after a kill of move-replica at call {call_number}, the bundle is outdated")
    return was_killed


def check_init(cluster: Cluster, call_number: int) -> bool:
    directory = cluster.root / f"site-{call_number}"
    command = [BIN / "fenceline", "init", directory, "--clients=1", "--memory-hosts=127.0.0.2"]
    was_killed = cluster.popen(command, make_environment(call_number), stdout=NULL).wait() != 0
    if not (directory / "cluster.toml").exists() and cluster.popen(command, stdout=NULL).wait():
        fail_test(f"after a kill at call {call_number}, init failed")
    config_texts = [path.read_text() for path in directory.rglob("cluster.toml")]
    key_texts = [path.read_text() for path in directory.rglob("memory-4.key")]
    if config_texts != 3 * config_texts[:1] or len(key_texts) != 2 or len(set(key_texts)) != 1:
        fail_test(f"after a kill of init at call {call_number}, the bundles are incomplete")
    return was_killed


# The longest timeouts keep a busy machine from changing the leader.
TUNING = {"busy_poll_us": 0, "client_io_threads": 1, "leader_timeout_us": 1_000_000}
kill_counts = []
with Cluster(tuning=TUNING) as new_cluster:
    new_cluster.start_all()
    for check, max_step in ((check_client_commands, 2), (check_node_commands, 2), (check_init, 3)):
        kill_counts.append(0)
        for number in draw_call_numbers(max_step):
            if not check(new_cluster, number):
                break
            kill_counts[-1] += 1
finish(IS_CONTROL or min(kill_counts) > 5, f"expected over 5 kills of each kind; got {kill_counts}")
