"""OP8: beside an intact majority, the directory that a node has left makes `backup` omit
acknowledged orders without a warning.

Memory nodes 1, 3 and 4 run. The cluster directory holds the former store of memory-0, which
--control removes.
"""
import shutil

from cluster_harness import Cluster, get_data_directory, get_memory_states, wait_until
from former_store import commit_on_second_host, count_backup_slots
from verdict import IS_CONTROL, fail_setup, finish

with Cluster() as cluster:
    last_slot = commit_on_second_host(cluster)
    if IS_CONTROL:
        shutil.rmtree(get_data_directory(cluster, 0))
    for node_id in (1, 3, 4):
        cluster.start("memory", node_id)
    if not wait_until(lambda: get_memory_states(cluster).count("healthy") == 3, 20):
        fail_setup(f"memory nodes 1, 3 and 4 do not vote: {cluster.states()}")
    slot_count, errors = count_backup_slots(cluster)
    finish(
        slot_count == last_slot and not errors,
        f"expected a backup of {last_slot} slots and no warning; got {slot_count} and {errors!r}",
    )
