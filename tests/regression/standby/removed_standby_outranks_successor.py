"""SB6: a replaced site must not vote, also if a removed standby's grant number is the higher one.

The operator adds the standby west and sets the zone of each of its three mirrors. It is removed
before its hosts have started, and north is added. All clocks are right, and all memory nodes
answer. A mirror of west boots. The active site loses power, north is promoted, and the old site
starts again. With --control the mirrors of west stay down.
"""
import json
import shutil
import time

from cluster_harness import NODES, NULL, Cluster, run_checked
from promotion_support import SMALL_SITE, wait_for_standby
from restore_helpers import commit_orders
from standby_site import StandbySite, wait_for_mirrored_slot
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    old_directory = cluster.root / "old-hosts"
    shutil.copytree(cluster.dir, old_directory)
    for node in NODES:
        cluster.start(*node, dir=old_directory)
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE)
    for mirror_id in range(3):
        mirror = ("--id", mirror_id, "--site", "west", "--host", "127.0.0.1")
        run_checked(cluster, "admin", "add-mirror", *mirror, "--zone", f"zone{mirror_id}")
    west_hosts = cluster.root / "west-hosts"
    shutil.move(west.directory, west_hosts)
    shutil.copy(cluster.dir / "cluster.toml", west_hosts)

    run_checked(cluster, "admin", "remove-standby", "--site", "west")
    run_checked(cluster, "admin", "vote-without-standby", "--forget-standby")
    north = StandbySite(cluster, "north", *SMALL_SITE, "--base-port", cluster.base + 200)
    north.start_all()
    shutil.copy(cluster.dir / "cluster.toml", old_directory)
    wait_for_standby(cluster)
    if not IS_CONTROL:
        for mirror_id in range(3):
            cluster.spawn("mirror", "--id", mirror_id, dir=west_hosts, stderr=NULL)
        time.sleep(4)
    wait_for_mirrored_slot(cluster, 0, commit_orders(cluster, 100, size=10))
    print("north is ready:", cluster.status()["standby"]["ready"])

    for node in NODES:
        cluster.kill(*node)
    print(north.promote("--old-site-is-stopped").splitlines()[0])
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
