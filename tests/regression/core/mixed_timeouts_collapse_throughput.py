"""One stall makes orders with a short timeout expire between other orders; the signed gap entries
then keep the backlog from draining.

No reads, leases or liars are involved. --control gives every order the default timeout and keeps
the fault. --fault none keeps the short timeouts and injects no fault.
"""
import argparse
import signal
import time

from cluster_harness import PIPE, Cluster, get_program_path
from verdict import fail_setup, finish


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument(
        "--fault", choices=["outage", "leader_pause", "follower_pause", "none"], default="outage"
    )
    for name, default in dict(
        rate=150000,
        clients=200,
        processes=2,
        short_fraction=0.3,
        short_timeout_ms=250,
        fault_seconds=2.0,
        seconds=35,
    ).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    arguments = parser.parse_args()
    with Cluster(clients=arguments.clients) as cluster:
        driver = get_program_path("submit_mixed_timeouts")
        cluster.start_all()
        client_count = arguments.clients // arguments.processes
        drivers = [
            cluster.popen(
                [
                    driver,
                    cluster.dir,
                    index * client_count,
                    client_count,
                    arguments.rate / arguments.processes,
                    0 if arguments.control else arguments.short_fraction,
                    arguments.short_timeout_ms,
                    arguments.seconds,
                ],
                stdout=PIPE,
            )
            for index in range(arguments.processes)
        ]
        outputs = [process.stdout for process in drivers if process.stdout]
        if any(output.readline() != "ready\n" for output in outputs):
            fail_setup("the sessions did not open")
        time.sleep(4)
        leader = cluster.status()["leader"]
        nodes_by_fault: dict[str, list[tuple[str, int]]] = {
            "outage": [("memory", index) for index in range(3)],
            "leader_pause": [("replica", leader)],
            "follower_pause": [("replica", (leader + 1) % 5)],
            "none": [],
        }
        nodes = nodes_by_fault[arguments.fault]
        for node in nodes:
            cluster.nodes[node].send_signal(signal.SIGSTOP)
        time.sleep(arguments.fault_seconds)
        for node in nodes:
            cluster.nodes[node].send_signal(signal.SIGCONT)
        repair_time = time.monotonic()
        reports = [[list(map(float, line.split())) for line in output] for output in outputs]
        if any(process.wait() for process in drivers):
            fail_setup("a driver failed")
        for rows in list(zip(*reports))[::2]:
            committed_count, refused_count, pending_count = (
                int(sum(row[column] for row in rows)) for column in (1, 2, 3)
            )
            print(
                f"t={rows[0][0] - repair_time:+5.1f} s: committed {committed_count}, refused "
                f"{refused_count}, pending {pending_count}, oldest "
                f"{max(row[0] - row[4] for row in rows):.1f} s"
            )
        longest_wait = max(
            row[0] - max(row[4], repair_time) for report in reports for row in report
        )
        print(f"term {cluster.status().get('term')}; {cluster.states()}")
        finish(
            longest_wait < 5,
            f"expected no order to wait 5 s beyond the repair, got {longest_wait:.1f} s and "
            f"{int(sum(report[-1][3] for report in reports))} pending orders at the end of the "
            "load",
        )


if __name__ == "__main__":
    main()
