"""OP8: `backup` counts a running node's former store towards its intact majority, and omits
acknowledged orders without a warning.

memory-0 starts on its former host, beside memory-3 and memory-4, and its links to them are cut.
--control starts memory-0 on its current host.
"""
from cluster_harness import Cluster
from former_store import commit_on_second_host, count_backup_slots, start_isolated_first_node
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    last_slot = commit_on_second_host(cluster)
    start_isolated_first_node(
        cluster, cluster.root / "second-host" if IS_CONTROL else cluster.dir, [3, 4]
    )
    if not IS_CONTROL:
        exit_code, _, errors = cluster.run("backup", "--output", cluster.root / "refused")
        if exit_code != 1 or "--allow-incomplete" not in errors:
            finish(False, f"expected a refusal; got exit code {exit_code} and {errors!r}")
    slot_count, errors = count_backup_slots(cluster, "--allow-incomplete")
    finish(
        slot_count == last_slot or "warning" in errors,
        f"expected a backup of {last_slot} slots or a warning; got {slot_count} and {errors!r}",
    )
