"""CL8: a client whose session is superseded gets on_closed, also if its ingress was paused and then
skips to a checkpoint.

An idle client's ingress, a follower, is paused while another client writes 160 MB and a new process
takes the identifier. With --control, the other client writes only 80 kB, so the follower applies
every batch afterwards.
"""
import signal
import time

from cluster_harness import LIGHT, Cluster
from fenceline import Client, FencelineError
from verdict import IS_CONTROL, fail_setup, finish

ORDERS_PER_PHASE = 5 if IS_CONTROL else 10000
WAIT_SECONDS = 70
# Client i uses replica i mod 5, as in any cluster whose commits take over 2 ms.
TUNING = {**LIGHT, "leader_ingress_commit_time_us": 0}


def poll_until_closed(client: Client, timeout: float) -> FencelineError | None:
    """Returns the error of on_closed, or None after `timeout`."""
    end_time = time.monotonic() + timeout
    while time.monotonic() < end_time:
        client.poll(0.1)
        try:
            client.wait_until_ready()
        except FencelineError as error:
            return error
    return None


with Cluster(tuning=TUNING) as cluster:
    cluster.start_all()
    leader_id = cluster.status()["leader"]
    follower_id = (leader_id + 2) % 5
    with Client(cluster.dir, follower_id) as old_client, Client(cluster.dir, leader_id) as writer:
        old_client.commit(b"BUY 1 100")
        if error := poll_until_closed(old_client, 2):
            fail_setup(f"the session closed early: {error}")
        cluster.nodes["replica", follower_id].send_signal(signal.SIGSTOP)
        pause_time = time.monotonic()
        writer.commit_all([b"x" * 8000] * ORDERS_PER_PHASE)
        with Client(cluster.dir, follower_id) as new_client:
            new_client.commit(b"SELL 1 100")
        writer.commit_all([b"x" * 8000] * ORDERS_PER_PHASE)
        cluster.nodes["replica", follower_id].send_signal(signal.SIGCONT)
        resume_time = time.monotonic()
        error = poll_until_closed(old_client, WAIT_SECONDS)
        if not cluster.is_healthy():
            fail_setup(f"the cluster is not healthy: {cluster.states()}")
        print(
            f"replica {follower_id} was paused for {resume_time - pause_time:.1f} s and restored "
            f"{cluster.metrics('replica', follower_id).get('checkpoint_restores_total')} "
            "checkpoints"
        )
        finish(
            error is not None,
            "expected on_closed for the superseded client; got "
            + (
                f"it after {time.monotonic() - resume_time:.1f} s: {error}"
                if error
                else f"none in {WAIT_SECONDS} s"
            ),
        )
