"""P1, P4, OP13: `accept-loss` in a restore drill makes the drill's clients trade in production.

The drill directory has its own ports and runtime_directory, and is created once. Production takes a
backup and then re-keys replicas. The drill gets that backup and the current operator-log, so
`restore` accepts its cluster.toml. --count=N sets the number of re-keyed replicas (3). --control
does not copy the operator-log.
"""
import re
import shutil
import sys
import time
from pathlib import Path

from cluster_harness import NULL, Cluster, get_memory_states, run_checked
from restore_helpers import commit_orders, read_stream, require_refusal
from verdict import IS_CONTROL, finish

REKEYED_COUNT = next((int(word[8:]) for word in sys.argv if word.startswith("--count=")), 3)


def create_drill_directory(cluster: Cluster) -> Path:
    directory = cluster.root / "drill"
    shutil.rmtree(directory, ignore_errors=True)
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data"))
    text = re.sub(
        r"(?m)^(\w*port) = (\d+)$",
        lambda match: f"{match[1]} = {int(match[2]) + 100}",
        (directory / "cluster.toml").read_text(),
    )
    (directory / "cluster.toml").write_text(text.replace(cluster.shm, cluster.shm + "/drill"))
    return directory


with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 1000, size=50)
    drill_directory = create_drill_directory(cluster)
    backup_directory = cluster.root / "backup"
    run_checked(cluster, "backup", "--output", backup_directory)
    for node_id in range(REKEYED_COUNT):
        run_checked(cluster, "admin", "replace-replica", "--id", node_id)
        cluster.kill("replica", node_id)
        cluster.start_all()
    if not IS_CONTROL:
        shutil.copytree(
            cluster.dir / "operator-log", drill_directory / "operator-log", dirs_exist_ok=True
        )
    commit_orders(cluster, 1000, size=50)
    for node_id in range(5):
        run_checked(
            cluster, "restore", "--id", node_id, "--input", backup_directory, dir=drill_directory
        )
        cluster.spawn("memory", "--id", node_id, dir=drill_directory, stderr=NULL)
        cluster.spawn("replica", "--id", node_id, dir=drill_directory, stderr=NULL)
    time.sleep(3)
    if IS_CONTROL:
        print(run_checked(cluster, "admin", "accept-loss", dir=drill_directory))
    else:
        require_refusal(cluster.run("admin", "accept-loss", dir=drill_directory), "cluster.toml")
    print("drill submit:", cluster.submit(client=1, dir=drill_directory))
    time.sleep(5)
    submit_code, output, _ = cluster.submit(timeout=15)
    print("production submit:", submit_code, output.strip())
    tail_code, orders, errors = read_stream(cluster)
    print("production tail:", tail_code, errors)
    print(cluster.run("status")[1])
    verify_code, output, _ = cluster.run("verify", timeout=60)
    print(output)
    own_count, drill_count = (
        sum(order["client"] == client for order in orders) for client in (0, 1)
    )
    finish(
        (own_count, drill_count, verify_code) == (2001, 0, 0) and cluster.is_healthy(),
        "expected 2001 production orders, 0 drill orders and verify exit code 0 in production; got "
        f"{own_count}, {drill_count} and {verify_code}, submit exit code {submit_code}, "
        f"{get_memory_states(cluster)}",
    )
