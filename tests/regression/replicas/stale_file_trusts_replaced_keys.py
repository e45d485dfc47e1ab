"""A client with a stale cluster.toml accepts acknowledgments under three replaced replica keys.

The operator replaces replicas 0 to 2. The holder of their old keys, who has no other private key,
then answers at the addresses in the client's file. With --control, the client has the new file.
"""
import shutil
import subprocess

from cluster_harness import NODES, Cluster, get_program_path, run_checked, wait_until
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    stale_directory, impostor_directory = cluster.root / "stale", cluster.root / "impostor"
    shutil.copytree(cluster.dir, stale_directory)
    # The formatted data directories hold no key and no history.
    shutil.copytree(cluster.dir / "data", impostor_directory / "data")
    program = get_program_path("create_impostor_cluster")
    subprocess.run([program, stale_directory, impostor_directory], check=True)

    cluster.start_all()
    for replica in range(3):
        cluster.kill("replica", replica)
        run_checked(cluster, "admin", "replace-replica", "--id", replica)
        cluster.start("replica", replica)
        if wait_until(cluster.is_healthy, 30) is None:
            fail_setup(f"the cluster is not healthy after replacing replica {replica}")
    for node in NODES:
        cluster.kill(*node)
    shutil.rmtree(cluster.shm)

    for kind, index in NODES:
        cluster.start(kind, index, dir=impostor_directory)
    exit_code, output, errors = cluster.submit(dir=cluster.dir if IS_CONTROL else stale_directory)
    finish(
        exit_code != 0,
        f"expected no acknowledgment; got exit code {exit_code} and the output {output + errors!r}",
    )
