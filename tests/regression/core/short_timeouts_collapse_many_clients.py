"""If 2,000 clients give their orders 50 ms, one stall must not start lasting refusals (L3, P5).

With `--control`, every order has the default timeout.
"""
from cluster_harness import Cluster
from mixed_timeouts import get_longest_wait, record_outage
from verdict import IS_CONTROL, finish

with Cluster(clients=2000, tuning={"busy_poll_us": 0}) as cluster:
    samples = record_outage(
        cluster,
        client_count=2000,
        process_count=4,
        rate=100_000,
        short_fraction=0 if IS_CONTROL else 1,
        short_timeout_ms=50,
        seconds=26,
    )
    wait = get_longest_wait(samples)
    late_samples = [sample for sample in samples if sample.time > 6]
    refused_count = sum(sample.refused_count for sample in late_samples)
    refused_share = refused_count / (
        refused_count + sum(sample.committed_count for sample in late_samples)
    )
    finish(
        wait < 5 and refused_share < 0.02,
        "expected no wait of 5 s beyond the repair, and then under 2% of the orders refused, "
        f"got {wait:.1f} s and {refused_share:.1%}",
    )
