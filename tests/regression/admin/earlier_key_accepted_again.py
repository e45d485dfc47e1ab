"""OP1: a replaced client key must stay locked out, also for another site directory.

The second directory predates both keys of the client. --control uses one directory.
"""
import shutil

from cluster_harness import Cluster, run_checked
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    site_copy = cluster.root / "site-copy"
    shutil.copytree(cluster.dir, site_copy, ignore=shutil.ignore_patterns("data"))
    member_directories = [cluster.root / f"member-{index}" for index in range(2)]
    keys = []
    for directory in member_directories:
        directory.mkdir()
        shutil.copy(cluster.dir / "cluster.toml", directory)
        keys.append(run_checked(cluster, "keygen", "--client", 101, dir=directory).strip())
    command = ("admin", "add-client", "--client", 101, "--public-key")
    run_checked(cluster, *command, keys[0])
    run_checked(cluster, *command, keys[1], "--replace-key")
    result = cluster.run(*command, keys[0], "--replace-key", dir=None if IS_CONTROL else site_copy)
    can_trade = cluster.submit(client=101, dir=member_directories[0], timeout=5)[0] == 0
    finish(not can_trade, f"expected the first key locked out; got {can_trade=} after {result}")
