"""In an outage, one restarted replica makes the gateway reject a valid login with `A` (revoked)
instead of `S`.
"""
import time

from cluster_harness import Cluster, run_checked
from operator_support import SoupConnection, load_account, start_gateway
from verdict import IS_CONTROL, fail_setup, finish

CLIENT_ID = 100
with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "add-client", "--client", CLIENT_ID)
    with open(cluster.dir / "gateway.toml", "a") as logins:
        logins.write(
            f'\n[[accounts]]\nusername = "ADDED"\npassword = "SECRET"\nclient = {CLIENT_ID}\n'
        )
    _, order_port = start_gateway(cluster)
    account = load_account(cluster, CLIENT_ID)
    connection = SoupConnection(order_port, account)
    if connection.submit_orders(1) != [1]:
        fail_setup(f"client {CLIENT_ID} cannot trade: {connection.login_reply!r}")
    connection.log_out()

    for index in range(3):
        cluster.kill("memory", index)
    if not IS_CONTROL:
        cluster.kill("replica", 1)
        cluster.start("replica", 1)
    time.sleep(1)
    replies = []
    for attempt in range(3):
        connection = SoupConnection(order_port, account)
        replies.append(connection.login_reply.decode())
        print(connection.login_reply, connection.read_packet(1))

    cluster.start_all()
    is_accepted = SoupConnection(order_port, account).next_number == 2
    finish(
        "JA" not in replies,
        f"expected Login Rejected S in the outage; got {replies}, "
        f"and accepted={is_accepted} for the same key after the outage",
    )
