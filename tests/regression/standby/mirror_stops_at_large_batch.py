"""R10: a mirror must store every decided batch, or report that it cannot.

The mirror's data directory was created with `segment_bytes = 524288`, which it keeps. The tuning on
its host is then the cluster's again. With --control the directory has the cluster's segment size.
"""
import shutil

from cluster_harness import LIGHT, Cluster, run_checked
from promotion_support import get_mirror_status, wait_for_mirror_state
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

with Cluster(tuning={**LIGHT, "segment_bytes": 4 << 20}) as cluster:
    cluster.start_all()
    run_checked(cluster, "admin", "add-mirror", "--id", 0, "--host", "127.0.0.1")
    directory = cluster.root / "mirror-host"
    shutil.copytree(cluster.dir, directory, ignore=shutil.ignore_patterns("data"))
    config_path = directory / "cluster.toml"
    config_text = config_path.read_text()
    if not IS_CONTROL:
        small_tuning = "segment_bytes = 524288\nmax_batch_bytes = 65536"
        config_path.write_text(config_text.replace(f"segment_bytes = {4 << 20}", small_tuning))
    cluster.start("mirror", 0, dir=directory)
    wait_for_mirror_state(cluster, 0, "current")
    cluster.nodes["mirror", 0].terminate()
    cluster.nodes["mirror", 0].wait()
    config_path.write_text(config_text)
    cluster.start("mirror", 0, dir=directory)
    wait_for_mirror_state(cluster, 0, "current")
    log_length = len(cluster.log("mirror", 0))

    last_slot = commit_orders(cluster, 4000, size=8000)
    arguments = ("--source", "mirrors", "--from", last_slot, "--to", last_slot, "--timeout", 15)
    exit_code, _, errors = cluster.run("tail", *arguments)
    new_lines = cluster.log("mirror", 0)[log_length:]
    has_reported = "segment_bytes" in new_lines
    finish(
        exit_code == 0 or has_reported,
        f"expected slot {last_slot} from the mirror, or an error in its log; got exit code "
        f"{exit_code}, the state {get_mirror_status(cluster, 0)['state']} and the log "
        f"{new_lines[-300:]!r}",
    )
