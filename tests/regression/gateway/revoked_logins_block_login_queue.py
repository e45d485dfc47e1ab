"""CL7, GW5: the retries of 30 revoked accounts delay each valid login of their worker by seconds.

An optional argument sets that count. With --control the accounts are suspended instead.
"""
import sys
import threading
import time

from cluster_harness import Cluster
from gateway_support import Gateway, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

REVOKED_COUNT = int(sys.argv[1]) if sys.argv[1:] and sys.argv[1].isdigit() else 30
REVOKED_CLIENTS = range(2, REVOKED_COUNT + 2)
MAX_LOGIN_SECONDS = 1.0


def repeat_login(gateway: Gateway, client: int, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        gateway.log_in(client, login_timeout=60).close_connection()
        time.sleep(1)


with Cluster(clients=REVOKED_COUNT + 2) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in [1, *REVOKED_CLIENTS]})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    for client in REVOKED_CLIENTS:
        run_admin(cluster, "suspend-client" if IS_CONTROL else "revoke-client", "--client", client)
    stop_event = threading.Event()
    for client in REVOKED_CLIENTS:
        threading.Thread(
            target=repeat_login, args=(gateway, client, stop_event), daemon=True
        ).start()
    login_seconds = []
    for _ in range(3):
        time.sleep(2)
        start_time = time.monotonic()
        member = gateway.log_in(1, login_timeout=60)
        login_seconds.append(round(time.monotonic() - start_time, 2))
        if not member.is_accepted:
            fail_setup(f"the valid login was {member.describe_state()}")
        member.log_out()
    stop_event.set()
    finish(
        max(login_seconds) < MAX_LOGIN_SECONDS,
        f"expected each valid login within {MAX_LOGIN_SECONDS} s; got {login_seconds}",
    )
