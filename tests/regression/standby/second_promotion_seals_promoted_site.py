"""A second `promote` must not stop the site that the first one has promoted meanwhile.

The operator has two directories, as docs/guides/standby.md advises. The first command is paused in
its Copy step, so the operator repeats it from the other directory. The link from there to the
standby's memory nodes stalls for a moment, in which the first command completes. With --control the
second command starts after the first has ended.
"""
import signal
import socket
import threading
import time
from unittest import mock

from cluster_harness import PIPE, SMALL, Cluster, wait_until
from link_proxy import LinkProxy, create_proxied_directory
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, fail_setup, finish

MIRROR_PORT_OFFSET = 170

is_link_open, has_stalled = threading.Event(), threading.Event()
is_link_open.set()


def copy_bytes(
    proxy: LinkProxy, source: socket.socket, destination: socket.socket, is_upstream: bool
) -> None:
    """Stalls the links to the memory nodes from the second connection to the mirror on."""
    is_mirror = proxy.target_port % 1000 == MIRROR_PORT_OFFSET
    if is_mirror and is_upstream and len(proxy.sockets) == 4 and not IS_CONTROL:
        is_link_open.clear()
    try:
        while data := source.recv(1 << 16):
            if is_upstream and not is_mirror and not is_link_open.is_set():
                has_stalled.set()
                is_link_open.wait()
            destination.sendall(data)
    except OSError:
        pass
    proxy.shut_down_sockets([source, destination])


mock.patch.object(LinkProxy, "copy_bytes", copy_bytes).start()
with Cluster(tuning={**SMALL, "checkpoint_interval_bytes": 32 << 20}) as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    last_slot = commit_orders(cluster, 2000, size=8000)
    ports = [cluster.base + offset for offset in (120, 121, 122, MIRROR_PORT_OFFSET)]
    directory, _ = create_proxied_directory(cluster, "standby-copy", ports, 15000)

    first = cluster.spawn(*west.get_promote_arguments(), stdout=PIPE, stderr=PIPE)
    log_path, deadline = west.get_log_path(("memory", 0)), time.monotonic() + 30
    while "seal for generation" not in log_path.read_text() and time.monotonic() < deadline:
        pass
    if IS_CONTROL:
        first.wait()
    first.send_signal(signal.SIGSTOP)
    second = cluster.spawn(*west.get_promote_arguments(), dir=directory, stdout=PIPE, stderr=PIPE)
    if not IS_CONTROL:
        wait_until(lambda: has_stalled.is_set() or second.poll() is not None, 30)
    first.send_signal(signal.SIGCONT)
    output, errors = first.communicate(timeout=60)
    print("first:", describe_result((first.returncode, output, errors)))
    if first.returncode == 0 and commit_orders(cluster, 1, size=10) != last_slot + 1:
        fail_setup("the promoted site did not commit the next slot")
    is_link_open.set()
    output, errors = second.communicate(timeout=60)
    print("second:", describe_result((second.returncode, output, errors)))

    print("repetition:", describe_result(cluster.run(*west.get_promote_arguments(), timeout=60)))
    exit_code = cluster.submit(client=1, timeout=10)[0]
    finish(
        exit_code == 0,
        f"expected the promoted site to commit an order; got exit code {exit_code} and the states "
        f"{cluster.states()!r}",
    )
