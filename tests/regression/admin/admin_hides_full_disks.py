"""DS6, CM1: an `admin` command that fails because the disks are full does not name them.

--control checks the error of `submit`.
"""
from cluster_harness import SMALL, Cluster, get_memory_states
from storage_faults import MIB, SizedDisks
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, dict.fromkeys(range(5), 32 * MIB)):
    cluster.start_all()
    code, _, errors = cluster.submit(count=5000, size=8000, timeout=6)
    if code != 1 or get_memory_states(cluster).count("disk_full") < 3:
        fail_setup(f"the disks did not fill: {cluster.states()}")
    if not IS_CONTROL:
        code, _, errors = cluster.run("admin", "revoke-client", "--client", 1, timeout=60)
    finish(
        code == 1 and "full" in errors,
        f"expected exit code 1 and an error that names the full disks; got {code} and {errors!r}",
    )
