"""Each end of a member's connection reaches `tail --events` and Python with its own cause."""
import signal
import socket
import struct

import fenceline
from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, write_logins
from raw_login import send_login
from verdict import fail_setup, fail_test, finish

EXPECTED_CAUSES = {
    1: ["closed_by_client"],
    2: ["disconnected"],
    3: ["disconnected"],
    4: ["heartbeat_timeout"],
    5: ["protocol_error"],
    6: ["protocol_error"],
    7: ["superseded"],
    8: ["login_removed"],
}

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, dict.fromkeys(EXPECTED_CAUSES, "answers"))
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    gateway.log_in(1).log_out()
    gateway.log_in(2).close_connection()
    with send_login(gateway.order_port, 3) as connection:
        connection.recv(33, socket.MSG_WAITALL)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    gateway.log_in(4, heartbeat_timeout_ms=2000).is_sending_heartbeats = False
    gateway.log_in(5).send_packets([b"?"])
    gateway.log_in(6).send_orders([""])
    if not all(gateway.log_in(client).is_accepted for client in (7, 7, 8)):
        fail_setup("a login was rejected")
    write_logins(cluster.dir, dict.fromkeys(range(1, 8), "answers"))
    gateway.process.send_signal(signal.SIGHUP)

    wait_until(lambda: len(read_close_causes(cluster)) == len(EXPECTED_CAUSES), 30)
    if (causes := read_close_causes(cluster)) != EXPECTED_CAUSES:
        fail_test(f"expected {EXPECTED_CAUSES} from tail; got {causes}")
    causes = {}
    with fenceline.Subscriber(cluster.dir) as subscriber:
        for event in subscriber.iterate_events():
            if isinstance(event, fenceline.SessionEvent) and event.cause:
                causes[event.client_id] = [event.cause.value]
            if len(causes) == len(EXPECTED_CAUSES):
                break
    finish(causes == EXPECTED_CAUSES, f"expected {EXPECTED_CAUSES} from Python; got {causes}")
