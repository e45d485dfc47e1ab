"""GW8: a logout in an outage must not drop the answers that wait behind a replay from the replicas.

The replicas pause for 2 s while the member sends an order and a Logout Request. With --control they
do not.
"""
import signal
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 200_000

with Cluster() as cluster:
    cluster.start_all()
    if cluster.submit(ORDER_COUNT, 500, client=1, timeout=60)[0] != 0:
        fail_setup("the first orders did not commit")
    (cluster.dir / "keys/subscriber.key").unlink()
    write_logins(cluster.dir, {1: "answers"})
    member = Gateway(cluster).log_in(1, sequence_number=1)
    if not member.is_accepted:
        fail_setup(member.describe_state())
    replicas = [] if IS_CONTROL else [cluster.nodes["replica", index] for index in range(5)]
    for replica in replicas:
        replica.send_signal(signal.SIGSTOP)
    member.send_packets([b"UBUY 1 100", b"O"])
    time.sleep(2)
    for replica in replicas:
        replica.send_signal(signal.SIGCONT)
    wait_until(lambda: member.is_closed, 90)
    last_slot = cluster.status()["last_slot"]
    finish(
        len(member.messages) == last_slot,
        f"expected {last_slot} answers; got {len(member.messages)}: {member.describe_state()}",
    )
