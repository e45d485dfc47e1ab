"""A burst of logins on a healthy cluster must wait in the login queue, and not be rejected.

32,768 members, the documented maximum, log in at once at four gateways, and repeat a rejected
login. With `--control`, the same members log in at 1,500 a second.
"""
import multiprocessing
import select
import socket
import time
import tomllib

from cluster_harness import NULL, Cluster, JsonObject, wait_until
from stress_support import open_login_connection, raise_descriptor_limit, use_tmpfs
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

MEMBER_COUNT, GATEWAY_COUNT = 32768, 4
TIMEOUT_SECONDS = 60

expect_failure(is_timing_dependent=True)

raise_descriptor_limit(MEMBER_COUNT // GATEWAY_COUNT)
context = multiprocessing.get_context("fork")
results: "multiprocessing.Queue[tuple[int, int, float]]" = context.Queue()


def log_in_members(accounts: list[JsonObject], port: int) -> None:
    """Reports the accepted and rejected logins and the seconds. The connections stay open."""
    poller = select.epoll()
    connections: dict[int, tuple[socket.socket, JsonObject]] = {}
    accepted_count = rejected_count = 0
    start_time = time.monotonic()

    def send_login(account: JsonObject) -> None:
        connection = open_login_connection(account, port)
        connections[connection.fileno()] = (connection, account)
        poller.register(connection, select.EPOLLIN)

    for index, account in enumerate(accounts):
        if IS_CONTROL:
            time.sleep(max(start_time + index * GATEWAY_COUNT / 1500 - time.monotonic(), 0))
        send_login(account)
    while accepted_count < len(accounts) and time.monotonic() < start_time + TIMEOUT_SECONDS:
        for descriptor, _ in poller.poll(0.1):
            connection, account = connections[descriptor]
            if connection.recv(4096)[2:3] == b"A":
                accepted_count += 1
                poller.unregister(connection)
            else:
                rejected_count += 1
                connections.pop(descriptor)[0].close()
                send_login(account)
    results.put((accepted_count, rejected_count, round(time.monotonic() - start_time, 1)))
    time.sleep(TIMEOUT_SECONDS)


use_tmpfs()
with Cluster(clients=MEMBER_COUNT) as cluster:
    cluster.start_all()
    ports = [cluster.base + 200 + 4 * index for index in range(GATEWAY_COUNT)]
    for port in ports:
        with open(cluster.root / f"gateway-{port}.log", "w") as log:
            cluster.spawn(
                "gateway", "--order-port", port, "--feed-port", port + 1, stdout=NULL, stderr=log
            )
    if not wait_until(lambda: all(socket.socket().connect_ex(("127.0.0.1", port + 1)) == 0
                                  for port in ports), 20):
        fail_setup((cluster.root / f"gateway-{ports[0]}.log").read_text()[-400:])
    accounts = tomllib.loads((cluster.dir / "gateway.toml").read_text())["accounts"]
    for index, port in enumerate(ports):
        context.Process(target=log_in_members, daemon=True,
                        args=(accounts[index::GATEWAY_COUNT], port)).start()
    accepted_counts, rejected_counts, durations = zip(*(results.get(timeout=90) for _ in ports))
    log_lines = (cluster.root / f"gateway-{ports[0]}.log").read_text().splitlines()
    print(next((line for line in log_lines[10:] if "logged in" not in line), ""))
    finish(
        sum(accepted_counts) == MEMBER_COUNT and sum(rejected_counts) == 0,
        f"expected {MEMBER_COUNT} accepted logins and no rejection; got {sum(accepted_counts)} "
        f"accepted and {sum(rejected_counts)} rejected in {max(durations)} s",
        is_within_ceiling=sum(accepted_counts) >= MEMBER_COUNT // 8,
    )
