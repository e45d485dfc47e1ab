"""RD6: a gateway's index continues if retention removes only batches without a slot.

The gateway pauses after slot 1 while retention removes idle batches. A failure of the index would
end all its readers. With --control nothing is removed.
"""
import signal

from cluster_harness import LIGHT, Cluster, run_checked, wait_until
from gateway_support import Gateway, write_logins
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, fail_test, finish


def index_order(gateway: Gateway, slot: int) -> None:
    run_checked(gateway.cluster, "submit", "--client", 1, input="BUY 1 100\n")
    if not wait_until(lambda: gateway.get_metric("gateway_index_slot") == slot, 30):
        fail_test(f"the index did not reach slot {slot}: {gateway.read_log()}")


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    write_logins(cluster.dir, {1: "combined"}, engines=[9])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy(60)
    index_order(gateway, 1)
    gateway.process.send_signal(signal.SIGSTOP)
    wait_for_checkpoint(cluster)
    if not IS_CONTROL:
        wait_for_removal(cluster)
    gateway.process.send_signal(signal.SIGCONT)
    index_order(gateway, 2)
    log = gateway.read_log()
    start_count = log.count("indexing from slot")
    finish(start_count == 1, f"expected 1 start of the index; got {start_count}: {log}")
