"""OP9: a `backup` that is slower than the log must not succeed with only the newest slots.

The command runs for 1% of the time, while retention is at its limit. With --control it is not
slowed down.
"""
import signal
import time

from cluster_harness import PIPE, SMALL, Cluster, run_checked
from restore_helpers import commit_orders, parse_numbers
from verdict import IS_CONTROL, finish

with Cluster(tuning={**SMALL, "checkpoint_interval_bytes": 1 << 18}) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "set-retention", "--max-bytes", "40MB", "--force")
    commit_orders(cluster, 6000, size=8000)
    load = cluster.bench(30, rate=1000, clients=8, size=8000)
    status = cluster.status()
    output_directory = cluster.root / "backup"
    backup = cluster.spawn("backup", "--output", output_directory, stdout=PIPE, stderr=PIPE)
    while not IS_CONTROL and backup.poll() is None and load.process.poll() is None:
        backup.send_signal(signal.SIGSTOP)
        time.sleep(0.099)
        backup.send_signal(signal.SIGCONT)
        time.sleep(0.001)
    output, errors = backup.communicate()
    if backup.returncode != 0:
        finish(
            backup.returncode == 1
            and "faster than the backup" in errors
            and not output_directory.exists(),
            f"expected a whole backup, or none and its cause; got exit code {backup.returncode} "
            f"and {errors!r}",
        )
    load.process.kill()
    restored_directory = cluster.root / "restored"
    restored_directory.mkdir()
    for name in ("cluster.toml", "keys"):
        (restored_directory / name).symlink_to(cluster.dir / name)
    run_checked(cluster, "restore", "--id", 0, "--input", output_directory, dir=restored_directory)
    summary = cluster.run("inspect", "--offline", dir=restored_directory, timeout=90)[2]
    (first_slot,) = parse_numbers(r"from slot (\d+)", output)
    (last_slot,) = parse_numbers(r"preserved through slot (\d+)", summary)
    retained_count = status["last_slot"] - status["first_slot"]
    finish(
        last_slot - first_slot > retained_count / 2,
        f"expected about {retained_count} slots; got exit 0 and {last_slot - first_slot + 1}",
    )
