"""A gateway's feed follows the mirrors, and has no gap or repeat when they fail in turn."""
import signal

from cluster_harness import Cluster, run_checked, wait_until
from gateway_support import Gateway, run_admin, write_logins
from verdict import fail_test, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {2: "answers"}, feeds=[None])
    for mirror_id in range(2):
        port = cluster.base + 56 + 2 * mirror_id
        ports = ("--port", port, "--metrics-port", port + 1)
        run_admin(cluster, "add-mirror", "--id", mirror_id, "--host", "127.0.0.1", *ports)
    cluster.start("mirror", 0)
    gateway = Gateway(cluster, options=("--threads", 1, "--source", "mirrors"))
    gateway.wait_until_healthy()
    member = gateway.log_in_to_feed(sequence_number=1)
    run_checked(cluster, "submit", "--client", 1, input="first\n")
    member.wait_for_messages(1)

    cluster.nodes["mirror", 0].send_signal(signal.SIGSTOP)
    run_checked(cluster, "submit", "--client", 1, input="second\n")
    if member.wait_for_messages(2, timeout=1):
        fail_test("the feed advanced while no mirror ran, so it follows the memory nodes")

    cluster.start("mirror", 1)
    member.wait_for_messages(2)
    cluster.nodes["mirror", 0].send_signal(signal.SIGCONT)
    wait_until(lambda: cluster.status()["mirrors"][0]["state"] == "current", 10)
    cluster.kill("mirror", 1)
    run_checked(cluster, "submit", "--client", 1, input="third\n")
    member.wait_for_messages(3)
    expected_payloads = [b"first", b"second", b"third"]
    is_exact = len(member.messages) == 3 and all(
        message.endswith(payload)
        for message, payload in zip(member.messages.values(), expected_payloads, strict=True)
    )
    finish(is_exact, f"expected {expected_payloads}; got {member.messages}")
