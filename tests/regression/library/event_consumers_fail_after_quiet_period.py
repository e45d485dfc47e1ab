"""RD6: `tail --events` and `iterate_events` must resume at their saved position in a quiet log.

Both follow the log while retention removes slot 1, the close after it and later idle batches. They
stop, miss an opening, an order and a close, and resume. With --control nothing is removed.
"""
import json
import threading
from contextlib import suppress

from cluster_harness import BIN, LIGHT, Cluster, run_checked
from fenceline import DeliveredOrder, FencelineError, Subscriber
from gateway_support import read_log_records
from idle_retention import wait_for_checkpoint, wait_for_removal
from verdict import IS_CONTROL, fail_setup, fail_test, finish


def follow_log(subscriber: Subscriber, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        with suppress(FencelineError):
            for _ in subscriber.iterate_events():
                pass


def read_events(subscriber: Subscriber) -> list[int | str]:
    return [
        event.slot if isinstance(event, DeliveredOrder) else "opened" if event.is_open else "closed"
        for event in subscriber.iterate_events()
    ]


with Cluster(tuning={**LIGHT, "checkpoint_interval_bytes": 32 << 10}) as cluster:
    cluster.start_all()
    output_path = cluster.root / "tail"
    with open(output_path, "w") as output_file:
        tail = cluster.popen(
            [BIN / "fenceline", "tail", "--cluster", cluster.dir, "--json", "--events",
             "--print-positions"],
            stdout=output_file,
        )
    subscriber, stop_event = Subscriber(cluster.dir, timeout=0.2), threading.Event()
    thread = threading.Thread(target=follow_log, args=(subscriber, stop_event), daemon=True)
    thread.start()
    run_checked(cluster, "submit", "--client", 1, input="first\n")
    if IS_CONTROL:
        wait_for_checkpoint(cluster)
    else:
        wait_for_removal(cluster)
        exit_code, _, errors = cluster.run("tail", "--events", "--no-follow", "--from", 2)
        if exit_code == 0 or "retention" not in errors:
            fail_setup(f"expected a retention error for the close after slot 1; got {errors!r}")
    stop_event.set()
    thread.join()
    position = subscriber.get_position()
    subscriber.close()
    tail.terminate()
    tail.wait()
    tail_position = json.loads(output_path.read_text().splitlines()[-1])["position"]

    run_checked(cluster, "submit", "--client", 2, input="second\n")
    expected_events: list[int | str] = ["opened", 2, "closed"]
    records = read_log_records(cluster, "--position", tail_position)
    tail_events = [record.get("slot") or record["event"] for record in records]
    if tail_events != expected_events:
        fail_test(f"expected {expected_events} after {tail_position}; tail printed {tail_events}")

    # The position must not pass events that the subscriber has only buffered.
    subscriber = Subscriber(cluster.dir, **position._asdict(), should_follow=False, timeout=30)
    positions = [position, *(subscriber.get_position() for _ in subscriber.iterate_events())]
    suffixes = [
        read_events(Subscriber(cluster.dir, **start._asdict(), should_follow=False, timeout=30))
        for start in positions
    ]
    expected_suffixes = [expected_events[index:] for index in range(4)]
    finish(
        suffixes == expected_suffixes,
        f"expected {expected_suffixes} after {positions}; Python got {suffixes}",
    )
