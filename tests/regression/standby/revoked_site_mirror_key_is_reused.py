"""KE1: after `revoke-mirror`, `add-mirror` must create a new key, also at a promoted site.

The operator revokes a mirror of the promoted site and adds it again, as subscribers.md describes.
With --control there is no promotion, and the mirror belongs to the first site.
"""
from cluster_harness import NULL, SMALL, Cluster, run_checked, wait_until
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, finish

MIRROR_ID = 5


def is_mirror_current() -> bool:
    mirrors = cluster.status()["mirrors"]
    return any(row["id"] == MIRROR_ID and row["state"] == "current" for row in mirrors)


with Cluster(tuning=SMALL) as cluster:
    cluster.start_all()
    commit_orders(cluster, 10)
    directory = cluster.dir
    if not IS_CONTROL:
        west = StandbySite(cluster, "west", "--replicas", 3, "--memory-nodes", 3, "--mirrors", 1)
        west.start_all()
        west.promote()
        west.wait_for_backfill()
        directory = west.directory
    key_path = directory / "keys" / f"mirror-{MIRROR_ID}.key"
    addition = ("admin", "add-mirror", "--id", MIRROR_ID, "--host", "127.0.0.1")
    run_checked(cluster, *addition)
    mirror = cluster.spawn("mirror", "--id", MIRROR_ID, dir=directory, stderr=NULL)
    if not wait_until(is_mirror_current, 20):
        fail_setup("the mirror did not start")
    revoked_key = key_path.read_text()
    print(run_checked(cluster, "admin", "revoke-mirror", "--id", MIRROR_ID))
    mirror.kill()
    mirror.wait()
    print(run_checked(cluster, *addition))
    cluster.spawn("mirror", "--id", MIRROR_ID, dir=directory, stderr=NULL)
    is_current = wait_until(is_mirror_current, 10) is not None
    is_new_key = key_path.read_text() != revoked_key
    finish(
        is_new_key and is_current,
        f"expected a new key and a current mirror; got {is_new_key=} and {is_current=}",
    )
