"""Concurrent `move-replica` commands all exit 0, but the operator's cluster.toml keeps only one of
the moves.

The lost hosts do not answer (SIGSTOP), so each command waits 1 s between reading and rewriting
cluster.toml. With --control the commands run one after the other.
"""
import signal

import tomllib
from cluster_harness import PIPE, Cluster, wait_until
from verdict import IS_CONTROL, finish

LOST_IDS = (2, 3, 4)
with Cluster() as cluster:
    cluster.start_all()
    for index in LOST_IDS:
        cluster.nodes["replica", index].send_signal(signal.SIGSTOP)
    commands = {}
    for index in LOST_IDS:
        commands[index] = cluster.spawn(
            "admin",
            "move-replica",
            "--id",
            index,
            "--host",
            f"127.0.0.2{index}",
            stdout=PIPE,
            stderr=PIPE,
        )
        if IS_CONTROL:
            commands[index].wait()
    confirmed_ids = [index for index, command in commands.items() if command.wait() == 0]
    for index in LOST_IDS:
        cluster.kill("replica", index)
    for index in confirmed_ids:
        cluster.start("replica", index, dir=cluster.dir / f"bundles/127.0.0.2{index}")
    wait_until(cluster.is_healthy, 5)
    print(cluster.run("status")[1])
    print("revoke-client:", cluster.run("admin", "revoke-client", "--client", 9))
    replicas = tomllib.loads((cluster.dir / "cluster.toml").read_text())["replicas"]
    recorded_ids = [index for index in LOST_IDS if replicas[index]["host"] == f"127.0.0.2{index}"]
    finish(
        recorded_ids == confirmed_ids,
        f"expected cluster.toml to hold the confirmed moves of replicas {confirmed_ids}; got "
        f"{recorded_ids}",
    )
