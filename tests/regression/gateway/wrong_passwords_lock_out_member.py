"""A right password is accepted while another process at its address tries 20 wrong ones a second.

With --control that process uses another username.
"""
import secrets
import threading
import time

from cluster_harness import Cluster
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, finish

LOGIN_COUNT = 4


def retry_wrong_passwords(gateway: Gateway, stop_event: threading.Event) -> None:
    while not stop_event.wait(0.05):
        gateway.log_in(2 if IS_CONTROL else 1, password=secrets.token_hex(5), login_timeout=0)


with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "answers", 2: "answers"})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    stop_event = threading.Event()
    thread = threading.Thread(target=retry_wrong_passwords, args=(gateway, stop_event), daemon=True)
    thread.start()
    members = []
    for _ in range(LOGIN_COUNT):
        time.sleep(0.7)
        members.append(gateway.log_in(1, login_timeout=20))
    stop_event.set()
    thread.join()
    failures = [member.describe_state() for member in members if not member.is_accepted]
    finish(not failures, f"expected {LOGIN_COUNT} accepted logins; got the failures {failures}")
