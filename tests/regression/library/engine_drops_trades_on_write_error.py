"""LM6: across a restart from its snapshot, the example engine must print every trade.

Standard output of the first run is /dev/full, as on a full disk. The second run has a working one.
With --control both have.
"""
import json

from cluster_harness import BIN, Cluster, run_checked
from verdict import IS_CONTROL, finish

TRADE_COUNT = 100

with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 0, input="SELL 1 100\nBUY 1 100\n" * TRADE_COUNT)
    output_path = cluster.root / "trades.out"
    options = ("--snapshot", cluster.root / "book", "--last-slot", 2 * TRADE_COUNT)
    exit_codes = []
    for path in (str(output_path) if IS_CONTROL else "/dev/full", str(output_path)):
        with open(path, "a") as output:
            command = [BIN / "matching-engine", "--cluster", cluster.dir, *options]
            exit_codes.append(cluster.popen(command, stdout=output).wait(30))
    records = [json.loads(line) for line in output_path.read_text().splitlines()]
    slots = {record["slot"] for record in records if "slot" in record}
    finish(
        len(slots) == TRADE_COUNT,
        f"expected {TRADE_COUNT} trades; got {len(slots)}, with the exit codes {exit_codes}",
    )
