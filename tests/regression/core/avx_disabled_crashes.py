"""A client must run on a processor whose AVX the kernel has not enabled.

QEMU emulates a Haswell processor without XSAVE, as after `noxsave`: CPUID lists AVX and not
OSXSAVE. --control enables XSAVE.
"""
import shutil

from cluster_harness import BIN, PIPE, Cluster
from verdict import IS_CONTROL, fail_setup, finish

if not shutil.which("qemu-x86_64"):
    fail_setup("qemu-x86_64 is missing; run `scripts/install-packages test`")

with Cluster() as cluster:
    cluster.start_all()
    processor = "Haswell" if IS_CONTROL else "Haswell,-xsave"
    emulator = ["prlimit", "--core=0", "qemu-x86_64", "-cpu", processor]
    arguments = ["submit", "--cluster", cluster.dir, "--client", 0, "--timeout", 60]
    process = cluster.popen(
        [*emulator, BIN / "fenceline", *arguments], stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    errors = process.communicate("BUY 1\n", timeout=120)[1]
    finish(
        process.returncode == 0,
        f"expected an acknowledgment; got exit code {process.returncode}: {errors[-100:]}",
    )
