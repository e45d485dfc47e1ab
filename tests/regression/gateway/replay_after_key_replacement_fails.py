"""GW11: after a key replacement, a short replay must work while the gateway's index is not ready.

The account has 10 orders under its replaced key. The gateway has a named subscriber key, so its
index can supply their answers. The member logs in while the index is being rebuilt. With --control
it logs in after the rebuild.
"""
import shutil

from cluster_harness import Cluster, wait_until
from gateway_support import Gateway, read_close_causes, run_admin, write_logins
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT = 10

with Cluster() as cluster:
    cluster.start_all()
    directory = cluster.root / "gateway"
    run_admin(cluster, "add-subscriber", "--name", "gateway")
    ignored_names = shutil.ignore_patterns("data", "operator*", "subscriber.key")
    shutil.copytree(cluster.dir, directory, ignore=ignored_names)
    write_logins(directory, {1: "answers"})
    gateway = Gateway(cluster, 0, ("--threads", 1, "--subscriber", "gateway"), directory)
    gateway.wait_until_healthy(60)
    member = gateway.log_in(1)
    member.send_orders(f"order {number}" for number in range(ORDER_COUNT))
    if not member.wait_for_messages(ORDER_COUNT, 30):
        fail_setup(member.describe_state())
    member.log_out()
    run_admin(cluster, "add-client", "--client", 1, "--replace-key")
    shutil.copy(cluster.dir / "keys/client-1.key", directory / "keys/client-1.key")
    gateway.stop_process()
    if cluster.submit(1_500_000, 32, timeout=90)[0] != 0:
        fail_setup("the orders of client 0 were not acknowledged")

    gateway.start_process()
    if IS_CONTROL:
        gateway.wait_until_healthy(60)
    replay = gateway.log_in(1, 1)
    was_index_ready = gateway.get_metric("gateway_index_ready")
    replay.wait_for_messages(ORDER_COUNT, 60)
    wait_until(lambda: replay.is_closed, 1)
    if was_index_ready and not IS_CONTROL and not replay.is_closed:
        fail_setup("the index was ready before the login")
    finish(
        replay.messages == member.messages and not replay.is_closed,
        f"expected {ORDER_COUNT} answers and an open connection; got {len(replay.messages)}, "
        f"{replay.describe_state()} and the closes {read_close_causes(cluster)[1]}",
    )
