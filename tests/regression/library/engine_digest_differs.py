"""LM6: copies of the example engine that report the same point must print the same digest.

One copy stops at --last-slot 2. The other logs its digest there, and applies the close after that
slot until SIGTERM. With --control, the member's session stays open, so no event follows slot 2.
"""
import json
import tempfile

from cluster_harness import BIN, PIPE, Cluster, wait_until
from fenceline import Client
from verdict import IS_CONTROL, fail_setup, fail_test, finish


def compare_engines(cluster: Cluster) -> bool:
    """Checks the digests of two new copies, and returns whether they stopped at the same point."""
    command = [BIN / "matching-engine", "--cluster", cluster.dir]
    bounded_engine = cluster.popen([*command, "--last-slot", 2], stdout=PIPE)
    following_engine = cluster.popen(
        [*command, "--snapshot", f"{tempfile.mkdtemp(dir=cluster.root)}/book",
         "--snapshot-interval", 2, "--snapshot-period-ms", 86_400_000],
        stdout=PIPE,
        stderr=PIPE,
    )
    assert following_engine.stderr is not None
    logged_digest = next(
        line.split()[-1] for line in following_engine.stderr if line.startswith("slot 2 has")
    )
    following_engine.terminate()
    bounded, following = (
        json.loads(engine.communicate(timeout=20)[0].splitlines()[-1])
        for engine in (bounded_engine, following_engine)
    )
    if (bounded["last_slot"], following["last_slot"]) != (2, 2):
        fail_setup(f"an engine did not reach slot 2: {bounded} and {following}")
    is_same_point = bool(bounded["trailing_event_count"] == following["trailing_event_count"])
    is_same_digest = bounded["digest"] == following["digest"]
    if bounded["digest"] != logged_digest or is_same_digest != is_same_point:
        fail_test(
            f"expected one digest per point; got {bounded}, {following} and {logged_digest} at "
            "slot 2"
        )
    return is_same_point


with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0) as client:
        client.commit_all([b"SELL 10 100", b"BUY 4 101"])
        if not IS_CONTROL and not client.close_session():
            fail_setup("close_session timed out")
    # SIGTERM can precede the close, and both copies then stop at the same point.
    seconds = wait_until(lambda: compare_engines(cluster) == IS_CONTROL, 60)
    point_count = 1 if IS_CONTROL else 2
    finish(seconds, f"expected copies at {point_count} points within 60 s; got {seconds} s")
