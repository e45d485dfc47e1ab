"""GW8: a member that has ended its stream must get its answers, although it sends no heartbeat.

The replicas pause for longer than the heartbeat timeout while the member has a replay and one order
pending. With --control they do not.
"""
import signal
import socket
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 50_000

with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(ORDER_COUNT, 500, client=1, timeout=60)[0] != 0:
        fail_setup("the first orders did not commit")
    (cluster.dir / "keys/subscriber.key").unlink()
    write_logins(cluster.dir, {1: "answers"})
    member = Gateway(cluster).log_in(1, sequence_number=1, heartbeat_timeout_ms=3000)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    replicas = [] if IS_CONTROL else [cluster.nodes["replica", index] for index in range(5)]
    for replica in replicas:
        replica.send_signal(signal.SIGSTOP)
    member.send_orders(["BUY 1 100"])
    member.connection.shutdown(socket.SHUT_WR)
    time.sleep(5)
    for replica in replicas:
        replica.send_signal(signal.SIGCONT)
    wait_until(lambda: member.is_closed, 90)
    last_slot = cluster.status()["last_slot"]
    finish(
        len(member.messages) == last_slot and member.is_closed,
        f"expected {last_slot} answers and a close; got {len(member.messages)}: "
        f"{member.describe_state()}",
    )
