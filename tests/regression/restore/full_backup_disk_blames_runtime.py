"""OP9, CM1: on a full output disk, `backup` must name that disk and not `runtime_directory`, and
leave nothing behind. The disk fills before, during and after the creation of the first segment.

--control uses a disk that is large enough.
"""
import subprocess

from cluster_harness import SMALL, Cluster, run_checked
from restore_helpers import commit_orders
from storage_faults import MIB
from verdict import IS_CONTROL, fail_test, finish

with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 2000, size=8000)
    disk = cluster.root / "disk"
    disk.mkdir()
    for size in [64 * MIB] if IS_CONTROL else [1 * MIB, 3 * MIB, 12 * MIB]:
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", disk], check=True)
        try:
            if IS_CONTROL:
                run_checked(cluster, "backup", "--output", disk / "backup")
                continue
            exit_code, _, errors = cluster.run("backup", "--output", disk / "backup")
            paths = list(disk.iterdir())
        finally:
            subprocess.run(["umount", disk], check=True)
        if exit_code != 1 or "--output" not in errors or "runtime_directory" in errors or paths:
            fail_test(
                f"expected an error about --output on a disk of {size} bytes, and no files; got "
                f"exit code {exit_code}, {errors!r} and {paths}"
            )
    finish(True, "expected each error to name the output disk; got that")
