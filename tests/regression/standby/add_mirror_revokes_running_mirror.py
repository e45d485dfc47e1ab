"""`add-mirror` must not lock out a running mirror in silence.

The command runs in the copy that docs/guides/standby.md asks for: cluster.toml, the operator's key
and operator-log. It only sets the zone of the standby's mirror. With --control the copy also has
the mirror's key.
"""
import shutil
import time

from cluster_harness import Cluster
from promotion_support import SMALL_SITE, describe_result, get_mirror_status, wait_for_standby
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, finish

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    wait_for_standby(cluster)
    directory = cluster.root / "copy"
    shutil.copytree(cluster.dir / "operator-log", directory / "operator-log")
    (directory / "keys").mkdir()
    for name in ("cluster.toml", "keys/operator.key"):
        shutil.copy(cluster.dir / name, directory / name)
    if IS_CONTROL:
        shutil.copytree(west.directory / "keys", directory / "sites/west/keys")
    mirror = ("--id", 0, "--site", "west", "--host", "127.0.0.1", "--zone", "a")
    result = cluster.run("admin", "add-mirror", *mirror, dir=directory)
    print(describe_result(result))
    commit_orders(cluster, 100)
    time.sleep(4)
    state = get_mirror_status(cluster, 0)["state"]
    finish(
        result[0] != 0 or state == "current" or "locked out" in result[1] + result[2],
        f"expected a current mirror, a refusal or a word about its key; got {state} and neither",
    )
