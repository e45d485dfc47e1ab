"""A memory node must log that it lacks direct I/O, and that it lacks Linux AIO.

Node 0 has its data on ramfs, which refuses O_DIRECT. Node 1 runs with a shim that fails io_setup.
"""
from cluster_harness import SMALL, Cluster, get_data_directory, get_program_path
from namespace_cluster import run_shell
from verdict import finish

FALLBACKS = ("falling back to buffered I/O", "falling back to writes on a worker thread")

with Cluster("--durability=disk", tuning=SMALL) as cluster:
    directory = get_data_directory(cluster, 0)
    files = {path.name: path.read_bytes() for path in directory.iterdir()}
    run_shell(f"mount -t ramfs ramfs {directory}")
    try:
        for name, contents in files.items():
            (directory / name).write_bytes(contents)
        shim_environment = {
            "LD_PRELOAD": get_program_path("slow_disk_shim"),
            "FAULT_FLAG": str(cluster.root / "absent"),
        }
        cluster.start("memory", 1, env=shim_environment)
        cluster.start_all()
        code = cluster.submit(count=100)[0]
        line_counts = [
            [cluster.log("memory", node_id).count(text) for text in FALLBACKS]
            for node_id in range(2)
        ]
    finally:
        run_shell(f"umount -l {directory}")
    finish(
        code == 0 and line_counts[0] == [1, 0] and line_counts[1][1] == 1,
        f"expected acknowledgments, and one log line for each node's fallback; got exit code "
        f"{code} and the line counts {line_counts}",
    )
