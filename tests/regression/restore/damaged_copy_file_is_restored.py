"""OP10: `restore` refuses a data directory whose mirrored history is damaged or missing.

--control leaves the directory intact, and expects `restore` to accept it.
"""
import shutil

from cluster_harness import SMALL, Cluster, get_data_directory
from restore_helpers import commit_orders, corrupt_segment, erase_node
from verdict import IS_CONTROL, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 5000)
    erase_node(cluster, 0)
    cluster.start_all()
    cluster.kill("memory", 0)
    source = cluster.root / "source"
    shutil.copytree(get_data_directory(cluster, 0), source)
    copy_file = max(source.glob("*.copy"), key=lambda path: path.stat().st_size)
    results = []
    for should_remove in (False, True):
        erase_node(cluster, 0)
        if not IS_CONTROL:
            corrupt_segment(copy_file, 1000)
            if should_remove:
                copy_file.unlink()
        exit_code, _, errors = cluster.run("restore", "--id", 0, "--input", source)
        results.append((exit_code, copy_file.name in errors))
    expected = [(0, False) if IS_CONTROL else (1, True)] * 2
    finish(results == expected, f"expected (exit code, names the file) {expected}; got {results}")
