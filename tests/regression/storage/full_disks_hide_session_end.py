"""CL8: a superseded process must learn of its close, also while the disks are full.

A `submit` pauses, another process supersedes its session, and the disks fill.
Then the first resumes.
With --control the disks do not fill.
"""
import signal
import time

from cluster_harness import PIPE, SMALL, Cluster, get_memory_states, wait_until, write_line
from storage_faults import MIB, SizedDisks
from verdict import IS_CONTROL, fail_setup, finish


def has_filled_disks() -> bool:
    cluster.submit(count=5000, size=8000, timeout=6)
    return get_memory_states(cluster).count("disk_full") >= 3


with Cluster(tuning=SMALL) as cluster, SizedDisks(cluster, dict.fromkeys(range(5), 32 * MIB)):
    cluster.start_all()
    old_process = cluster.spawn(
        "submit", "--client", 1, "--timeout", 12, stdin=PIPE, stdout=PIPE, stderr=PIPE
    )
    write_line(old_process, "first")
    if not wait_until(lambda: cluster.status().get("last_slot"), 30):
        fail_setup("the first order did not commit")
    time.sleep(0.5)
    old_process.send_signal(signal.SIGSTOP)
    if cluster.submit(client=1)[0] != 0:
        fail_setup("the successor did not trade")
    if not IS_CONTROL:
        if not wait_until(has_filled_disks, 40):
            fail_setup(f"the disks did not fill: {cluster.states()}")
    write_line(old_process, "second")
    old_process.send_signal(signal.SIGCONT)
    duration = wait_until(lambda: old_process.poll() is not None, 25)
    old_process.kill()
    errors = old_process.communicate()[1].strip()
    finish(
        duration and duration < 5 and "another process" in errors,
        f"expected the supersession within 5 s; got {errors!r} after {duration} s",
    )
