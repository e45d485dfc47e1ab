"""CM3, CM4: `fenceline submit` must not time out while acknowledgments keep arriving.

The input has 20 MB, and the uplink to the healthy replicas carries 20 Mbit/s; --timeout is 5 s.
With --default-timeout, it is 60 s and the uplink carries 2 Mbit/s. With --control, the same input
is written to the same uplink at 75% of its rate.
"""
import subprocess
import sys
import threading
import time
from contextlib import suppress

import tomllib
from cluster_harness import PIPE, Cluster, Process
from verdict import IS_CONTROL, finish

TIMEOUT_SECONDS, BITS_PER_SECOND = (60, 2e6) if "--default-timeout" in sys.argv else (5, 20e6)
LINE_COUNT, LINE_BYTES = 20_000, 1000


def limit_uplink(cluster: Cluster) -> None:
    commands = [
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",  # Unclassified packets are not limited.
        "tc class add dev lo parent 1: classid 1:4 htb rate 10gbit quantum 1500",
        f"tc qdisc add dev lo parent 1:4 tbf rate {BITS_PER_SECOND:.0f} burst 16kb latency 50ms",
    ]
    for replica in tomllib.loads((cluster.dir / "cluster.toml").read_text())["replicas"]:
        commands.append(
            "tc filter add dev lo parent 1: protocol ip u32 "
            f"match ip dport {replica['client_port']} 0xffff flowid 1:4"
        )
    for command in commands:
        subprocess.run(command.split(), check=True)


def write_input(process: Process) -> None:
    assert process.stdin is not None
    with suppress(BrokenPipeError), process.stdin:
        for index in range(LINE_COUNT):
            process.stdin.write(f"{index}".ljust(LINE_BYTES, "x") + "\n")
            if IS_CONTROL and index % 100 == 0:
                time.sleep(100 * LINE_BYTES * 8 / BITS_PER_SECOND / 0.75)


with Cluster() as cluster:
    limit_uplink(cluster)
    cluster.start_all()
    arguments = ("submit", "--client", 0, "--timeout", TIMEOUT_SECONDS)
    process = cluster.spawn(*arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE)
    assert process.stdout is not None and process.stderr is not None
    threading.Thread(target=write_input, args=(process,), daemon=True).start()
    times = [time.monotonic(), *(time.monotonic() for _ in process.stdout), time.monotonic()]
    max_gap_seconds = max(later - earlier for earlier, later in zip(times, times[1:]))
    finish(
        process.wait() == 0 and len(times) - 2 == LINE_COUNT,
        f"expected exit code 0 and {LINE_COUNT} acknowledgments; got {process.returncode} and "
        f"{len(times) - 2}, at most {max_gap_seconds:.2f} s apart: {process.stderr.read().strip()}",
    )
