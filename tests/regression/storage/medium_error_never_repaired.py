"""DS4: an unreadable sector is never reported or repaired, because only EIO counts as damage.

Linux completes an O_DIRECT read of a bad sector with ENODATA (BLK_STS_MEDIUM, "critical medium
error"), not with EIO. One 4 KiB block of memory node 0's oldest segment fails in that way.
--control fails the same block with EIO.
"""
import errno
import re

from cluster_harness import SMALL, Cluster, get_program_path, wait_until
from storage_faults import MIB
from verdict import IS_CONTROL, fail_setup, finish

with Cluster(tuning=SMALL) as cluster:
    flag = cluster.root / "bad-sector"
    environment = {
        "LD_PRELOAD": get_program_path("read_error_shim"),
        "FAULT_FLAG": str(flag),
        "FAULT_PATH": "0000000000.seg",
        "FAULT_OFFSET": str(2 * MIB),
        "FAULT_ERRNO": str(errno.EIO if IS_CONTROL else errno.ENODATA),
    }
    cluster.start("memory", 0, env=environment)
    cluster.start_all()
    if cluster.submit(count=6000, size=1000, timeout=30)[0] != 0 or cluster.run("verify")[0] != 0:
        fail_setup("submit or verify failed before the fault")

    flag.touch()
    pass_count = cluster.metrics("memory", 0)["scrub_passes_total"]
    if not wait_until(
        lambda: cluster.metrics("memory", 0)["scrub_passes_total"] >= pass_count + 3, 100
    ):
        fail_setup("the scrubber did not complete 3 passes")
    wait_until(cluster.is_healthy, 10)
    metrics, state = cluster.metrics("memory", 0), cluster.status()["memory_nodes"][0]["state"]
    code, output, errors = cluster.run("verify")
    warnings = re.findall(r"(?:warning|error): .*(?:disk|history).*", cluster.log("memory", 0))
    print("verify:", (output + errors).strip()[-400:])
    finish(
        code == 0 or state != "healthy",
        "expected: node 0 repairs the range, or reports a disk fault; got after 3 scrub passes: "
        f"state {state}, damaged_ranges_total {metrics['damaged_ranges_total']:.0f}, repairs_total "
        f"{metrics['repairs_total']:.0f}, {len(warnings)} log warnings, verify exit code {code}",
    )
