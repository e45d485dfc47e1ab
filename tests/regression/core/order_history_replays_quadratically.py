"""One read_order_history must not replay the history several times.

A quiet client commits small orders while another writes large entries, 60 times as many bytes as a
replica caches. With --control, the quiet client's orders all follow those entries.
"""
from cluster_harness import LIGHT, Cluster
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, fail_test, finish

ORDER_COUNT = 63
CACHE_BYTES = 1 << 20
LARGE_ORDER_BYTES = 8000
LARGE_ORDERS_PER_ROUND = 130

with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": CACHE_BYTES}) as cluster:
    cluster.start_all()

    def get_mean_metric(name: str) -> float:
        return sum(cluster.metrics("memory", index)[name] for index in range(5)) / 5

    with Client(cluster.dir, 0) as client:
        slots = []
        for _round in range(ORDER_COUNT):
            if not IS_CONTROL:
                slots.append(client.commit(b"BUY 1 100").slot)
            exit_code, _, errors = cluster.submit(
                LARGE_ORDERS_PER_ROUND, LARGE_ORDER_BYTES, client=1, timeout=60
            )
            if exit_code != 0:
                fail_setup(f"submit exited with {exit_code}: {errors}")
        if IS_CONTROL:
            slots.append(client.commit(b"BUY 1 100").slot)
        start_bytes = get_mean_metric("served_history_bytes_total")
        ranges = client.read_order_history(1)
    if [item.first_slot for item in ranges] != slots:
        fail_test(f"expected the slots {slots}, got {ranges}")
    if not IS_CONTROL and not cluster.count_replays():
        fail_setup("no replica replayed its history")
    replayed_bytes = get_mean_metric("served_history_bytes_total") - start_bytes
    pass_count = replayed_bytes / get_mean_metric("history_bytes")
    finish(
        pass_count < 2.5,
        f"expected each replica to replay the history less than 2.5 times, got {pass_count:.1f}",
    )
