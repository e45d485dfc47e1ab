"""Every ingress queues each client's obsolete moves during an outage, so the recovery time grows
with the outage's length.

The load is 1,000 orders/s from 2,000 clients, without reads, leases or short timeouts. Three memory
nodes are killed and restarted after --outage-seconds. --control shortens the outage to 5 s and
raises the rate during it, so as many orders are pending.
"""
import argparse
import time

from cluster_harness import PIPE, Cluster, get_program_path, wait_until
from verdict import fail_setup, finish

PROCESS_COUNT = 2


def sum_metric(cluster: Cluster, name: str) -> int:
    return int(sum(cluster.metrics("replica", index).get(name, 0) for index in range(5)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--share-links", action=argparse.BooleanOptionalAction, default=True)
    for name, default in dict(rate=1000, clients=2000, outage_seconds=80).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    arguments = parser.parse_args()
    outage_seconds = 5 if arguments.control else arguments.outage_seconds
    rate = arguments.rate * arguments.outage_seconds / outage_seconds
    with Cluster(clients=arguments.clients) as cluster:
        driver = get_program_path("submit_through_outage")
        cluster.start_all()
        client_count = arguments.clients // PROCESS_COUNT
        drivers = [
            cluster.popen(
                [
                    driver,
                    cluster.dir,
                    index * client_count,
                    client_count,
                    rate / PROCESS_COUNT,
                    outage_seconds,
                    int(arguments.share_links),
                ],
                stdout=PIPE,
            )
            for index in range(PROCESS_COUNT)
        ]
        outputs = [process.stdout for process in drivers if process.stdout]
        if any(output.readline() != "ready\n" for output in outputs):
            fail_setup("the sessions did not open")
        for index in range(3):
            cluster.kill("memory", index)
        time.sleep(outage_seconds)
        print(
            "queued_submission_bytes of all replicas: "
            f"{sum_metric(cluster, 'queued_submission_bytes')}"
        )
        for index in range(3):
            cluster.start("memory", index)
        if not wait_until(
            lambda: all(cluster.metrics("memory", index).get("voting") for index in range(3)), 20
        ):
            fail_setup("the memory nodes did not restart")
        repair_time = time.monotonic()
        reports = [list(map(float, process.communicate()[0].split())) for process in drivers]
        if any(len(report) != 3 for report in reports):
            fail_setup("a driver failed")
        end_times, committed_counts, pending_counts = zip(*reports)
        longest_wait = max(end_times) - repair_time
        print(
            f"term {cluster.status().get('term')}; skipped_entries_total per replica: "
            f"{sum_metric(cluster, 'skipped_entries_total') // 5}"
        )
        finish(
            longest_wait < 5,
            f"expected no order to wait 5 s beyond the repair, got {longest_wait:.1f} s after an "
            f"outage of {outage_seconds} s ({sum(committed_counts):.0f} committed, "
            f"{sum(pending_counts):.0f} pending)",
        )


if __name__ == "__main__":
    main()
