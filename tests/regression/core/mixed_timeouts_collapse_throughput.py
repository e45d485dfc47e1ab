"""One stall makes orders with a short timeout expire between other orders. The signed gap entries
must not keep the backlog from draining (P5).

With `--control`, every order has the default timeout.
"""
from cluster_harness import Cluster
from mixed_timeouts import get_longest_wait, record_outage
from verdict import IS_CONTROL, finish

with Cluster(clients=200) as cluster:
    samples = record_outage(
        cluster,
        client_count=200,
        process_count=2,
        rate=150_000,
        short_fraction=0 if IS_CONTROL else 0.3,
        short_timeout_ms=250,
        seconds=35,
    )
    wait = get_longest_wait(samples)
    finish(wait < 5, f"expected no order to wait 5 s beyond the repair, got {wait:.1f} s")
