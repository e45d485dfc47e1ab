"""Revoking one account must not close the sessions of the gateway's other members (CL17, LM2, GW8).

The gateway is paused for 3 s, far below the lease time, while the operator revokes the account that
logged in first. `--control` makes the same fault, and revokes the account that logged in last.
"""
import signal
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {client: "answers" for client in range(6)})
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    members = {client: gateway.log_in(client) for client in range(1, 6)}
    if not all(member.is_accepted for member in members.values()):
        fail_setup("a login failed")
    revoked_client = 5 if IS_CONTROL else 1
    time.sleep(2)

    gateway.process.send_signal(signal.SIGSTOP)
    run_admin(cluster, "revoke-client", "--client", revoked_client)
    time.sleep(3)
    gateway.process.send_signal(signal.SIGCONT)

    revoked_member = members.pop(revoked_client)
    start_time = time.monotonic()
    while time.monotonic() < start_time + 20 and not any(
        member.is_closed for member in members.values()
    ):
        for member in members.values():
            member.send_orders(["BUY 1 100"])
        time.sleep(0.2)
    time.sleep(1)
    for client, member in members.items():
        print(f"client {client}: {len(member.messages)} answers, {member.describe_state()}")
    print(
        f"revoked client {revoked_client}: {revoked_member.describe_state()}; /health "
        f"{gateway.get_health()}"
    )
    expired_clients = [
        record["client"]
        for record in read_log_records(cluster)
        if record.get("cause") == "lease_expired"
    ]

    # The revoked account stays the renewer, so later logins expire too.
    if expired_clients:
        member = gateway.log_in(2)
        seconds = wait_until(lambda: member.is_closed, 16)
        print(
            f"next login of client 2: {member.describe_state()}"
            + (f" after {seconds} s" if seconds else "")
        )
    finish(
        not expired_clients,
        f"expected no expired session, got lease_expired for the clients {sorted(expired_clients)}",
    )
