"""A cluster that the holder of replaced keys runs at the addresses of a stale cluster.toml."""
import shutil
import subprocess

from cluster_harness import NODES, Cluster, get_program_path, run_checked, wait_until
from verdict import IS_CONTROL, fail_setup, finish


def check_impostor_is_rejected(
    leaked_nodes: list[tuple[str, int]], has_current_file: bool = IS_CONTROL
) -> None:
    """Replaces `leaked_nodes`, and submits to a cluster that has only their old keys.

    With `has_current_file`, the client has the new cluster.toml.
    """
    with Cluster() as cluster:
        stale_directory, impostor_directory = cluster.root / "stale", cluster.root / "impostor"
        shutil.copytree(cluster.dir, stale_directory, ignore=shutil.ignore_patterns("data"))
        # The formatted data directories hold no key and no history.
        shutil.copytree(cluster.dir / "data", impostor_directory / "data")
        leak_directory = cluster.root / "leak"
        (leak_directory / "keys").mkdir(parents=True)
        shutil.copy(cluster.dir / "cluster.toml", leak_directory)
        for kind, index in leaked_nodes:
            shutil.copy(cluster.dir / f"keys/{kind}-{index}.key", leak_directory / "keys")
        program = get_program_path("create_impostor_cluster")
        subprocess.run([program, leak_directory, impostor_directory], check=True)

        cluster.start_all()
        for kind, index in leaked_nodes:
            cluster.kill(kind, index)
            command = "replace-replica" if kind == "replica" else "replace-memory-node"
            run_checked(cluster, "admin", command, "--id", index)
            cluster.start(kind, index)
            if wait_until(cluster.is_healthy, 30) is None:
                fail_setup(f"the cluster is not healthy after replacing {kind} {index}")
        copy_directory = shutil.copytree(stale_directory, cluster.root / "stale-copy")
        if cluster.submit(dir=copy_directory, timeout=30)[0] != 0:
            fail_setup("the real cluster does not serve a client with the stale cluster.toml")
        for node in NODES:
            cluster.kill(*node)
        shutil.rmtree(cluster.shm)

        for kind, index in NODES:
            cluster.start(kind, index, dir=impostor_directory)
        has_memory_keys = any(kind == "memory" for kind, _ in leaked_nodes)
        if has_memory_keys and cluster.submit(dir=stale_directory, timeout=30)[0] != 0:
            fail_setup("the impostor does not serve a client with the stale cluster.toml")
        directory = cluster.dir if has_current_file else stale_directory
        exit_code, output, errors = cluster.submit(dir=directory)
        finish(
            exit_code != 0,
            f"expected no acknowledgment; got exit code {exit_code} and {output + errors!r}",
        )
