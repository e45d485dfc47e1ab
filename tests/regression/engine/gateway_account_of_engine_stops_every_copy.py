"""EN2: an order from a gateway account whose client is in `engines` must stop no engine copy.

`init` writes an account for each client. The script only adds `[messages] engines = [9]` to that
file, and logs in with client 9's account. With --control it logs in with client 8's.
"""
import subprocess
import time

from cluster_harness import Cluster, wait_until
from engine_support import read_engine_log, read_messages, start_engine
from fenceline import Client
from operator_support import SoupConnection, load_account
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    with open(cluster.dir / "gateway.toml", "a") as file:
        file.write("\n[messages]\nengines = [9]\n")
    engines = {name: start_engine(cluster, name) for name in "ab"}
    if not wait_until(
        lambda: any("publishing after" in read_engine_log(cluster, name) for name in "ab"), 20
    ):
        fail_setup("no copy publishes")
    port = cluster.base + 60
    gateway = cluster.spawn(
        "gateway", "--order-port", port, "--feed-port", port + 1, "--metrics-port", port + 2,
        "--threads", 1, stderr=subprocess.DEVNULL,
    )
    time.sleep(3)
    # A gateway that refuses the file, or the login, keeps the promise.
    if gateway.poll() is None:
        connection = SoupConnection(port, load_account(cluster, 8 if IS_CONTROL else 9))
        print(
            "login:",
            connection.login_reply[:1],
            "answers:",
            connection.next_number and connection.submit_orders(1),
        )
    time.sleep(2)
    for name, engine in engines.items():
        if engine.poll() is not None:
            engines[name] = start_engine(cluster, name)
    with Client(cluster.dir, 1) as client:
        client.commit(b"P 1 20")
    has_answer = wait_until(lambda: read_messages(cluster), 8)
    print(read_engine_log(cluster, "a")[-400:])
    finish(
        has_answer,
        f"expected an answer to another member's order; got answer={bool(has_answer)}, and the exit"
        f" codes {[engine.poll() for engine in engines.values()]} of the restarted copies",
    )
