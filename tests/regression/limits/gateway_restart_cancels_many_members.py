"""After SIGTERM, a member that logs in again at once must get the cause `handed_over` (GW5).

18,000 idle members are logged in at one gateway, which gets SIGTERM. Each logs in at a second
gateway as soon as its connection ends, and repeats a rejected login. With `--control`, there are
3,000.
"""
import collections
import json
import select
import socket
import time
import tomllib

from cluster_harness import NULL, Cluster, JsonObject, run_checked, wait_until
from stress_support import open_login_connection, raise_descriptor_limit, use_tmpfs
from verdict import IS_CONTROL, fail_setup, finish

MEMBER_COUNT = 3000 if IS_CONTROL else 18000
LOGIN_BATCH_SIZE = 1500

raise_descriptor_limit(MEMBER_COUNT)
poller = select.epoll()
# Each descriptor's socket, account and port.
connections: dict[int, tuple[socket.socket, JsonObject, int]] = {}
accepted_descriptors: set[int] = set()
accepted_clients: set[int] = set()
login_times: list[float] = []
rejection_count = 0


def send_login(account: JsonObject, port: int) -> None:
    connection = open_login_connection(account, port)
    connections[connection.fileno()] = (connection, account, port)
    poller.register(connection, select.EPOLLIN)


def serve_members(port: int, member_count: int, timeout: float) -> float:
    """Logs in at `port` whenever a connection ends. Returns the seconds until all are accepted."""
    global rejection_count
    start_time = time.monotonic()
    while len(accepted_clients) < member_count and time.monotonic() < start_time + timeout:
        for descriptor, _ in poller.poll(0.1):
            connection, account, login_port = connections[descriptor]
            try:
                data = connection.recv(4096)
            except OSError:
                data = b""
            if descriptor not in accepted_descriptors and data[2:3] == b"A":
                accepted_descriptors.add(descriptor)
                if login_port == port:
                    accepted_clients.add(account["client"])
            if not data:
                rejection_count += descriptor not in accepted_descriptors
                accepted_descriptors.discard(descriptor)
                accepted_clients.discard(account["client"])
                connections.pop(descriptor)[0].close()
                login_times.append(time.monotonic() - start_time)
                send_login(account, port)
    return round(time.monotonic() - start_time, 1)


use_tmpfs()
with Cluster(clients=MEMBER_COUNT) as cluster:
    cluster.start_all()
    ports, gateways = [cluster.base + 60, cluster.base + 64], []
    for port in ports:
        with open(cluster.root / f"gateway-{port}.log", "w") as log:
            gateways.append(
                cluster.spawn(
                    "gateway", "--order-port", port, "--feed-port", port + 1, "--metrics-port",
                    port + 2, "--index-directory", cluster.root / f"index-{port}", stdout=NULL,
                    stderr=log,
                )
            )
    if not wait_until(lambda: all(socket.socket().connect_ex(("127.0.0.1", port + 1)) == 0
                                  for port in ports), 20):
        fail_setup((cluster.root / f"gateway-{ports[0]}.log").read_text()[-400:])
    accounts = tomllib.loads((cluster.dir / "gateway.toml").read_text())["accounts"]
    # One burst could meet the bug of login_burst_is_rejected_repeatedly.
    for end_index in range(LOGIN_BATCH_SIZE, MEMBER_COUNT + 1, LOGIN_BATCH_SIZE):
        for account in accounts[end_index - LOGIN_BATCH_SIZE:end_index]:
            send_login(account, ports[0])
        serve_members(ports[0], end_index, 25)
        if len(accepted_clients) < end_index:
            fail_setup(f"only {len(accepted_clients)} of {end_index} members are logged in")
        for connection, _account, _port in connections.values():
            connection.sendall(b"\0\1R")
    time.sleep(3)

    def list_close_causes() -> list[str]:
        output = run_checked(cluster, "tail", "--events", "--no-follow", "--json", timeout=60)
        return [row["cause"] for row in map(json.loads, output.splitlines()) if row.get("cause")]

    earlier_count = len(list_close_causes())
    rejection_count, login_times = 0, []
    accepted_clients.clear()
    gateways[0].terminate()
    seconds = serve_members(ports[1], MEMBER_COUNT, 25)
    print(
        f"{len(accepted_clients)} logins took {seconds} s, with {rejection_count} rejections; the "
        f"last was sent {login_times[-1]:.1f} s after SIGTERM"
    )
    causes = dict(collections.Counter(list_close_causes()[earlier_count:]))
    finish(
        causes == {"handed_over": MEMBER_COUNT},
        f"expected {MEMBER_COUNT} closes with the cause handed_over; got {causes}",
    )
