"""OP1, CM8: `set-durability memory` cannot be undone before the restart, and locks the operator
out.

--control runs no `set-durability memory`.
"""

from cluster_harness import Cluster, run_checked
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    if not IS_CONTROL:
        run_checked(cluster, "admin", "set-durability", "memory")
    undo_code, _, errors = cluster.run("admin", "set-durability", "disk")
    print(errors)
    revocation_code = cluster.run("admin", "revoke-client", "--client", 1)[0]
    exit_codes = [undo_code, revocation_code, cluster.run("status")[0], cluster.submit()[0]]
    finish(
        exit_codes == [0] * 4,
        "expected exit code 0 from set-durability disk, revoke-client, status and submit; "
        f"got {exit_codes}",
    )
