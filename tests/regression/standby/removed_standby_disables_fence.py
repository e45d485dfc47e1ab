"""A replaced site must not acknowledge orders after a removed standby's host has booted again.

The standby west fails. The operator removes it, runs `vote-without-standby --forget-standby`, and
adds the standby north. The hosts of west then boot with their old files. The active site loses
power, north is promoted, and the old site starts again. With --control west stays down.
"""
import json
import shutil
import time

from cluster_harness import NODES, NULL, Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, fail_setup, finish


def count_granted_answers(cluster: Cluster) -> list[float]:
    name = 'standby_answers{kind="granted"}'
    return [cluster.metrics("memory", index).get(name, 0) for index in range(5)]


with Cluster() as cluster:
    old_directory = cluster.root / "old-hosts"
    shutil.copytree(cluster.dir, old_directory)
    for node in NODES:
        cluster.start(*node, dir=old_directory)
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    west.kill_servers(west.servers)
    west_hosts = cluster.root / "west-hosts"
    shutil.move(west.directory, west_hosts)

    run_checked(cluster, "admin", "remove-standby", "--site", "west")
    run_checked(cluster, "admin", "vote-without-standby", "--forget-standby")
    north = StandbySite(
        cluster, "north", *SMALL_SITE, "--mirrors", 1, "--base-port", cluster.base + 200
    )
    north.start_all()
    # The active site's hosts get the current file.
    shutil.copy(cluster.dir / "cluster.toml", old_directory)
    if not IS_CONTROL:
        cluster.spawn("mirror", "--id", 0, dir=west_hosts, stderr=NULL)
        time.sleep(3)
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    # The check that docs/internals/site-fence.md asks for.
    if not wait_until(lambda: count_granted_answers(cluster) == [1] * 5, 10):
        fail_setup(f"the nodes have no answer of the standby: {count_granted_answers(cluster)}")

    for node in NODES:
        cluster.kill(*node)
    print(north.promote("--old-site-is-stopped"))
    new_slot = commit_orders(cluster, 1, size=10, client=1, prefix="new-site")

    for node in NODES:
        cluster.start(*node, dir=old_directory)
    member_directory = cluster.root / "member"
    shutil.copytree(old_directory / "keys", member_directory / "keys")
    shutil.copy(west_hosts / "cluster.toml", member_directory)
    output = cluster.run(
        "submit", "--client", 2, "--timeout", 10, input="old-site\n", dir=member_directory
    )[1]
    old_slots = [json.loads(line)["slot"] for line in output.splitlines()]
    finish(
        not old_slots,
        f"expected no acknowledgment from the replaced site; got slots {old_slots} from it, and "
        f"slot {new_slot} from the promoted site for another order",
    )
