"""GW5, GW12: the connection of an ended `combined` session must close although the index stalls.

Gateway 0 is cut off from the memory nodes. The member sends one order and logs in to gateway 1.
--logout sends Logout Request instead, and --revoke revokes the key. --control leaves the session
open, so the lag check ends it.
"""
import sys
import time

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_log_records, run_admin, write_logins
from namespace_cluster import run_shell
from verdict import IS_CONTROL, fail_setup, finish

GATEWAY_GROUP_ID = 4321
CLOSE_TIMEOUT = 40

with Cluster() as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway, other_gateway = Gateway(cluster, 0), Gateway(cluster, 1)
    gateway.stop_process()
    gateway.start_process(["setpriv", f"--regid={GATEWAY_GROUP_ID}", "--clear-groups"])
    gateway.wait_until_healthy()
    member = gateway.log_in(1)
    member.send_orders(["first"])
    if not member.wait_for_messages(1):
        fail_setup("the first answer did not arrive")
    ports = ", ".join(str(cluster.base + 20 + node_id) for node_id in range(5))
    run_shell(
        "nft -f -",
        "table inet faults {\nchain output {\ntype filter hook output priority 0;\n"
        f"meta skgid {GATEWAY_GROUP_ID} meta l4proto {{ tcp, udp }} th dport {{ {ports} }} "
        "ct mark set 1\n}\n"
        "chain input {\ntype filter hook input priority 0;\nct mark 1 drop\n}\n}\n",
    )
    time.sleep(2)
    member.send_orders(["second"])
    time.sleep(2)
    if IS_CONTROL:
        pass
    elif "--logout" in sys.argv:
        member.send_packets([b"O"])
    elif "--revoke" in sys.argv:
        run_admin(cluster, "revoke-client", "--client", 1)
    elif not other_gateway.log_in(1).is_accepted:
        fail_setup("the second login was not accepted")
    time.sleep(2)
    member.send_orders(["third"])
    wait_until(lambda: member.is_closed, CLOSE_TIMEOUT)
    records = read_log_records(cluster)
    print([record.get("payload") or (record["event"], record["cause"]) for record in records])
    finish(
        member.is_closed,
        f"expected a close within {CLOSE_TIMEOUT} s; got is_closed={member.is_closed}, "
        f"{len(member.messages)} answers and the Debug packets {member.debug_texts}",
    )
