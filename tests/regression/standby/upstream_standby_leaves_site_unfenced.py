"""A replaced site must not acknowledge orders, also if the standby's mirrors have an upstream.

The standby's mirror follows a mirror of the active site, as docs/guides/mirrors.md advises for a
remote site. The active site loses power, the standby is promoted, and the old site starts again
with its cluster.toml from before the standby, and can reach the standby. With --control the
standby's mirror follows the memory nodes.
"""
import json
import shutil

from cluster_harness import NODES, Cluster, run_checked
from promotion_support import SMALL_SITE, describe_result, wait_for_standby
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, expect_failure, finish

expect_failure()

with Cluster() as cluster:
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    old_directory = cluster.root / "old-hosts"
    shutil.copytree(cluster.dir, old_directory)
    old_servers = [*NODES, ("mirror", 0)]
    for server in old_servers:
        cluster.start(*server, dir=old_directory)
    cluster.start_all()

    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    if not IS_CONTROL:
        options = ("--id", 1, "--site", "west", "--host", "127.0.0.1", "--upstream", 0)
        if (result := cluster.run("admin", "add-mirror", *options))[0] != 0:
            print(describe_result(result))
    west.start_servers(west.servers)
    wait_for_standby(cluster)
    wait_for_mirrored_slot(cluster, 1, commit_orders(cluster, 100, size=10))
    print("standby_mirrors on memory-0:", cluster.metrics("memory", 0)["standby_mirrors"])

    for server in old_servers:
        cluster.kill(*server)
    print(west.promote("--old-site-is-stopped"))
    new_slot = commit_orders(cluster, 1, size=10, client=1, prefix="new-site")

    for server in old_servers:
        cluster.start(*server, dir=old_directory)
    _, output, errors = cluster.run(
        "submit", "--client", 2, "--timeout", 10, input="old-site\n", dir=old_directory
    )
    old_slots = [json.loads(line)["slot"] for line in output.splitlines()]
    finish(
        not old_slots,
        f"expected no acknowledgment from the replaced site; got slots {old_slots} from it, and "
        f"slot {new_slot} from the promoted site for another order",
    )
