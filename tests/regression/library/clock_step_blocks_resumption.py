"""CL8, CL10: the only process of an identifier must be able to resume.

A process trades and exits. Its successor starts with a clock that is 60 s behind, while its links
are down, as after a reboot. The clock is corrected, and then the links return. With --control the
clock stays wrong.
"""
import glob
import time

from cluster_harness import PIPE, Cluster, run_checked
from namespace_cluster import run_shell
from verdict import IS_CONTROL, fail_setup, finish

CLIENT_GROUP_ID = 4321

libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
if not libraries:
    fail_setup("libfaketime is not installed")
with Cluster() as cluster:
    cluster.start_all()
    run_checked(cluster, "submit", "--client", 1, input="BUY 1 100\n")
    time.sleep(3)
    offset_path = cluster.root / "clock_offset"
    offset_path.write_text("-60\n")
    environment = {
        "LD_PRELOAD": libraries[0],
        "FAKETIME_TIMESTAMP_FILE": str(offset_path),
        "FAKETIME_NO_CACHE": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    run_shell(
        "nft -f -",
        "table inet faults {\nchain output {\ntype filter hook output priority 0;\n"
        f"meta skgid {CLIENT_GROUP_ID} drop\n}}\n}}\n",
    )
    successor = cluster.spawn(
        "submit",
        "--client",
        1,
        env=environment,
        group=CLIENT_GROUP_ID,
        stdin=PIPE,
        stdout=PIPE,
        stderr=PIPE,
    )
    time.sleep(1)
    if not IS_CONTROL:
        (cluster.root / "new_offset").write_text("+0\n")
        (cluster.root / "new_offset").replace(offset_path)
    time.sleep(0.2)
    run_shell("nft delete table inet faults")
    output, errors = successor.communicate("BUY 2 100\n", timeout=30)
    finish(
        successor.returncode == 0,
        f"expected exit code 0; got {successor.returncode}: {(output + errors).strip()}",
    )
