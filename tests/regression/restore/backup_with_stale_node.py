"""OP8, OP9: `backup` and `inspect` with 4 healthy nodes and one node that has been down for longer
than the retention.

The stopped node's directory is still under DIR/data. With --control it is moved away.
"""
import json
import shutil
import time

from cluster_harness import SMALL, Cluster, get_data_directory, run_checked
from restore_helpers import commit_orders, parse_numbers
from verdict import IS_CONTROL, fail_setup, finish

failures = []
for stale_id in (0, 4):
    with Cluster(tuning=SMALL) as cluster:
        cluster.start_all()
        commit_orders(cluster, 9000)
        cluster.kill("memory", stale_id)
        if IS_CONTROL:
            shutil.move(get_data_directory(cluster, stale_id), cluster.root / "stale-directory")
        run_checked(cluster, "admin", "set-retention", "--max-bytes", "8MB", "--force")
        last_slot = commit_orders(cluster, 25000)
        time.sleep(1)
        # Each new epoch adds a checkpoint, which could expire another interval during the commands.
        run_checked(cluster, "admin", "set-retention", "--max-bytes", "1GB")
        first_slot = cluster.status()["first_slot"]
        if first_slot <= 10000:
            fail_setup(f"retention removed only the slots below {first_slot}")

        code, output, errors = cluster.run(
            "backup", "--output", cluster.root / "backup", timeout=40
        )
        print(f"memory-{stale_id} is stale; retained slots {first_slot} to {last_slot}")
        print(f"  backup: exit {code}: {output.strip()} {errors}")
        if code != 0:
            failures.append(f"memory-{stale_id}: backup exited with {code}")
        elif (backup_slot := parse_numbers(r"from slot (\d+)", output)[0]) > first_slot:
            failures.append(
                f"memory-{stale_id}: backup silently omits the retained slots {first_slot} to "
                f"{backup_slot - 1}"
            )

        code, output, errors = cluster.run("inspect", "--json", timeout=40)
        slots = {json.loads(line)["slot"] for line in output.splitlines()}
        missing_count = len(set(range(first_slot, last_slot + 1)) - slots)
        print(
            f"  inspect: exit {code}, {missing_count} retained slots missing: "
            f"{errors.splitlines()[-1]}"
        )
        if code != 0 or missing_count:
            failures.append(
                f"memory-{stale_id}: inspect exited with {code} and lacks {missing_count} "
                "retained slots"
            )
finish(
    not failures,
    f"expected backup and inspect to hold every retained slot; got {failures or 'that'}",
)
