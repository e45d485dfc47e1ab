"""A cluster first runs with small segments and batches. The operator removes both [tuning] values
and restarts all nodes.

Trading must work with the defaults, or the memory nodes must refuse to start with an error that
names segment_bytes. With `--control` the values stay.
"""
import re
import time

from cluster_harness import LIGHT, NODES, NULL, Cluster, wait_until
from verdict import IS_CONTROL, fail_setup, finish

CLIENT_COUNT, ORDER_COUNT, ORDER_BYTES, TIMEOUT_S = 8, 1500, 4000, 20
with Cluster(tuning={**LIGHT, "max_batch_bytes": 64 << 10, "segment_bytes": 512 << 10}) as cluster:
    cluster.start_all()
    if cluster.submit(ORDER_COUNT, ORDER_BYTES)[0] != 0:
        fail_setup("the orders before the change were not acknowledged")
    for node in NODES:
        cluster.nodes[node].terminate()
    for node in NODES:
        cluster.nodes[node].wait()
    if not IS_CONTROL:
        path = cluster.dir / "cluster.toml"
        path.write_text(
            re.sub(r"(?m)^(max_batch_bytes|segment_bytes) = .*\n", "", path.read_text())
        )
    for node in NODES:
        cluster.start(*node)
    if not wait_until(cluster.is_healthy, 15):
        is_refused = cluster.nodes["memory", 0].poll() and "segment_bytes" in cluster.log(
            "memory", 0
        )
        finish(
            is_refused,
            "expected a healthy cluster or a refusal that names segment_bytes; got "
            f"{cluster.states()}",
        )
    input_path = cluster.root / "orders.txt"
    input_path.write_text(("x" * ORDER_BYTES + "\n") * ORDER_COUNT)
    output_paths = [cluster.root / f"submit-{index}.out" for index in range(CLIENT_COUNT)]
    processes = [
        cluster.spawn(
            "submit",
            "--client",
            index,
            "--timeout",
            TIMEOUT_S,
            stdin=input_path.open(),
            stdout=path.open("w"),
            stderr=NULL,
        )
        for index, path in enumerate(output_paths)
    ]
    time.sleep(2)
    print(
        "one small order of another client, with a timeout of 6 s, exits with",
        cluster.submit(client=15, timeout=6)[0],
    )
    wait_until(lambda: all(process.poll() is not None for process in processes), TIMEOUT_S)
    acknowledgment_count = sum(path.read_bytes().count(b"\n") for path in output_paths)
    print(
        "refused writes:",
        {
            name: value
            for name, value in cluster.metrics("memory", 0).items()
            if "refused_writes" in name and value
        },
    )
    finish(
        acknowledgment_count == CLIENT_COUNT * ORDER_COUNT,
        f"expected {CLIENT_COUNT * ORDER_COUNT} acknowledgments after the restart; got "
        f"{acknowledgment_count}, in term {cluster.status()['term']}",
    )
