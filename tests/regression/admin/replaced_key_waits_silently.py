"""OP1: a read and a matching engine under a replaced client key must fail, and name the cause.

With --control they have the new key: the read succeeds and the engine publishes.
"""
import shutil

from cluster_harness import BIN, NULL, Cluster, run_checked, wait_until
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    old_directory = cluster.root / "old"
    shutil.copytree(cluster.dir, old_directory, ignore=shutil.ignore_patterns("data"))
    run_checked(cluster, "admin", "add-client", "--client", 9, "--replace-key")
    options = ["--cluster", cluster.dir if IS_CONTROL else old_directory, "--client", 9]
    log_path = cluster.root / "clients.log"
    with open(log_path, "a") as log:
        reader = cluster.popen(
            [BIN / "fenceline", "read", "--timeout", 600, *options], stdout=NULL, stderr=log
        )
        engine = cluster.popen([BIN / "matching-engine", *options], stdout=NULL, stderr=log)

    def get_result() -> tuple[int | None, int | None, int]:
        text = log_path.read_text()
        return reader.poll(), engine.poll(), text.count("publishing" if IS_CONTROL else "revoked")

    expected = (0, None, 1) if IS_CONTROL else (1, 1, 2)
    wait_until(lambda: get_result() == expected, 40)
    finish(get_result() == expected, f"expected {expected}; got {get_result()}")
