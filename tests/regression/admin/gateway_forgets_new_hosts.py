"""A running gateway dials the addresses from its start for every new login, although its open
sessions know the new ones.

Default: the 5 replicas get new hosts with `replace-replica`, one at a time. No fault occurs.
--move: 4 replicas are lost and moved with `move-replica`. Later the fifth crashes. --memory: the 5
memory nodes get new hosts with `replace-memory-node`, and the login is a feed login. With --control
the same commands run, but keep each node's host.
"""
import signal
import sys
import time

import tomllib
from cluster_harness import HTTP, Cluster, run_checked
from operator_support import SoupConnection, load_account, start_gateway
from verdict import IS_CONTROL, fail_setup, finish

is_move, is_memory = "--move" in sys.argv, "--memory" in sys.argv
kind = "memory" if is_memory else "replica"
command = "move-replica" if is_move else "replace-memory-node" if is_memory else "replace-replica"
with Cluster() as cluster:
    cluster.start_all()
    gateway, order_port = start_gateway(cluster)
    open_session = SoupConnection(order_port, load_account(cluster, 1))
    if open_session.submit_orders(1) != [1]:
        fail_setup(f"the first login failed: {open_session.login_reply!r}")

    for index in range(4 if is_move else 5):
        host = "127.0.0.1" if IS_CONTROL else f"127.0.0.2{index}"
        cluster.kill(kind, index)
        run_checked(cluster, "admin", command, "--id", index, "--host", host)
        cluster.start(kind, index, dir=cluster.dir / "bundles" / host)
        cluster.start_all()
        time.sleep(1)
        open_session.send_packet(b"R")
    if is_move:
        cluster.kill("replica", 4)
    # The gateway's directory already holds the new cluster.toml.
    gateway.send_signal(signal.SIGHUP)
    time.sleep(1)
    if open_session.submit_orders(1) != [2] or cluster.submit(client=5)[0] != 0:
        fail_setup("the cluster does not trade after the change")

    feed_login = tomllib.loads((cluster.dir / "gateway.toml").read_text())["feeds"][0]
    port, login = (
        (order_port + 1, feed_login) if is_memory else (order_port, load_account(cluster, 2))
    )
    replies: list[str] = []
    while len(replies) < 4 and "A" not in replies:
        reply = SoupConnection(port, login).login_reply
        replies.append("A" if reply[:1] == b"A" else reply.decode())
    try:
        health_code = HTTP.open(f"http://127.0.0.1:{order_port + 2}/health", timeout=3).status
    except OSError as error:
        health_code = getattr(error, "code", None)
    finish(
        "A" in replies,
        f"expected Login Accepted, since the cluster and the open session trade; got {replies}, "
        f"with the gateway's /health at {health_code}",
    )
