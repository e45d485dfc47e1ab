"""With f = 0, an isolated leader with one client must not starve the other clients.

Of 3 replicas, one has crashed. The leader and one client then lose the front network, and keep the
memory nodes. The remaining replica, all memory nodes and the other client reach each other (CO3).
--control leaves the local client idle.
"""
import threading
import time

from sized_cluster import SizedCluster
from verdict import IS_CONTROL, fail_setup, finish

LOCAL_HOST, REMOTE_HOST = ("client", 0), ("client", 1)
acknowledgment_times: list[float] = []

with SizedCluster(3, 5, 0) as cluster:
    cluster.create_network()
    cluster.start_all()
    cluster.kill("replica", 2)
    cluster.cut_links([(("replica", 0), ("replica", 1))])
    time.sleep(5)
    local, remote = (
        cluster.spawn_on_host(host, "submit", "--client", host[1])
        for host in (LOCAL_HOST, REMOTE_HOST)
    )

    def read_acknowledgments() -> None:
        for _ in remote.stdout or ():
            acknowledgment_times.append(time.time())

    def submit_orders(count: int, is_local_active: bool) -> None:
        for _ in range(count):
            for process in [remote, local] if is_local_active else [remote]:
                print("order", file=process.stdin, flush=True)
            time.sleep(0.2)

    threading.Thread(target=read_acknowledgments, daemon=True).start()
    submit_orders(25, True)
    if len(acknowledgment_times) < 20:
        fail_setup("the remote client did not trade before its link was cut")
    leader = cluster.status()["leader"]
    cluster.cut_links(
        [
            (("replica", 0), ("replica", 1)),
            (("replica", leader), REMOTE_HOST),
            (("replica", 1 - leader), LOCAL_HOST),
        ]
    )
    submit_orders(125, not IS_CONTROL)
    times = [*acknowledgment_times, time.time()]
    longest_gap = max(second - first for first, second in zip(times, times[1:]))
    status = cluster.status()
    print({key: status.get(key) for key in ("leader", "term", "committing")})
    finish(
        longest_gap < 5,
        f"expected an acknowledgment at least every 5 s, got a gap of {longest_gap:.1f} s",
    )
