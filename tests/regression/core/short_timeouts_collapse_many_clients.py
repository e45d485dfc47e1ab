"""If 2,000 clients give their orders 50 ms, one stall must not start lasting refusals (L3, P5).

With `--control`, every order has the default timeout.
"""
import statistics

from cluster_harness import Cluster
from mixed_timeouts import Sample, get_longest_wait, record_outage
from verdict import IS_CONTROL, finish


def get_refused_share(samples: list[Sample], second: int) -> float:
    """A second without any outcome counts as refused."""
    rows = [sample for sample in samples if second < sample.time <= second + 1]
    refused_count = sum(row.refused_count for row in rows)
    outcome_count = refused_count + sum(row.committed_count for row in rows)
    return refused_count / outcome_count if outcome_count else 1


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
    shares = [get_refused_share(samples, second) for second in range(6, 19)]
    # A later stall of the machine also refuses orders, correctly. One of up to 1 s spans 2 samples.
    lasting_share = statistics.mean(sorted(shares)[:-2])
    finish(
        wait < 5 and lasting_share < 0.02,
        "expected no wait of 5 s beyond the repair, and then under 2% of the orders refused, "
        f"apart from the worst two seconds; got {wait:.1f} s and "
        f"{' '.join(f'{share:.1%}' for share in shares)}",
    )
