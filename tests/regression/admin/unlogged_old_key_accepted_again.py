"""OP1: a client key that release 0.2.0 replaced must stay locked out without `operator-log`.

The operator upgrades, runs `record-registry`, and registers the client's first key again. With
--control `operator-log` still names that key.
"""
import shutil
import subprocess
from pathlib import Path

from cluster_harness import LIGHT, Cluster, run_checked
from verdict import IS_CONTROL, finish

ARCHIVE_PATH = Path(__file__).parents[2] / "fixtures/replaced-key-0.2.0.tar.xz"

with Cluster() as cluster:
    shutil.rmtree(cluster.dir)
    subprocess.run(["tar", "-xf", ARCHIVE_PATH, "-C", cluster.root], check=True)
    config_path = cluster.dir / "cluster.toml"
    settings = "".join(f"{key} = {value}\n" for key, value in LIGHT.items())
    config_path.write_text(config_path.read_text().replace("[tuning]\n", "[tuning]\n" + settings))
    if not IS_CONTROL:
        shutil.rmtree(cluster.dir / "operator-log")
    member_directory = cluster.root / "member"
    shutil.copy(config_path, member_directory)
    first_key = run_checked(cluster, "keygen", "--client", 101, dir=member_directory).strip()
    cluster.start_all()
    run_checked(cluster, "admin", "record-registry")
    result = cluster.run(
        "admin", "add-client", "--client", 101, "--public-key", first_key, "--replace-key"
    )
    can_trade = cluster.submit(client=101, dir=member_directory, timeout=5)[0] == 0
    finish(
        result[0] == 1 and "had it" in result[2] and not can_trade,
        f"expected the first key locked out; got {can_trade=} after {result}",
    )
