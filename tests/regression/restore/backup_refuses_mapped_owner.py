"""OP9: `backup` must write to a file system that maps the owner of new files, as NFS does for root.

It must also reuse the directory of an interrupted attempt there, and still refuse that of another
user. --control maps no owner.
"""
import os

from cluster_harness import Cluster, get_program_path, run_checked
from restore_helpers import commit_orders, erase_node, require_refusal
from verdict import IS_CONTROL, finish

OTHER_USER_ID = 12345

with Cluster() as cluster:
    cluster.start_all()
    commit_orders(cluster, 100, size=20)
    environment = {} if IS_CONTROL else {"LD_PRELOAD": get_program_path("mapped_owner_shim")}
    share = cluster.root / "share"
    for name in ("interrupted", "foreign"):
        (share / f"{name}.partial-backup").mkdir(0o700, parents=True)
    os.chown(share / "foreign.partial-backup", OTHER_USER_ID, -1)
    results = {
        name: cluster.run("backup", "--output", share / name, env=environment)
        for name in ("new", "interrupted", "foreign")
    }
    require_refusal(results["foreign"], "not a directory of this user")
    names = sorted(path.name for path in share.iterdir())
    expected_names = ["foreign.partial-backup", "interrupted", "new"]
    if names == expected_names:
        erase_node(cluster, 4)
        run_checked(cluster, "restore", "--id", 4, "--input", share / "new")
    finish(names == expected_names, f"expected {expected_names}; got {names} after {results}")
