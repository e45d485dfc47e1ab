"""RD5: a Python Subscriber that continues after KeyboardInterrupt must not skip slots silently.

The consumer catches KeyboardInterrupt and takes a new iterator, which "continues where the last
stopped". A gap of one slot is tolerated, because the signal can arrive between the yield and the
consumer's first statement. With --control, the signal handler does not raise.
"""
import signal

from cluster_harness import Cluster
from fenceline import Client, FencelineError, Subscriber
from verdict import IS_CONTROL, fail_setup, finish

ORDER_COUNT, REPLAY_COUNT = 300000, 12


def replay_orders(cluster: Cluster, signal_delay: float) -> list[int] | None:
    """Returns the delivered slots, or None if the subscriber reported an error."""
    slots = []
    with Subscriber(cluster.dir, should_follow=False, timeout=20) as subscriber:
        is_timer_set = False
        while True:
            try:
                for order in subscriber.iterate_orders():
                    slots.append(order.slot)
                    if not is_timer_set:
                        is_timer_set = True
                        signal.setitimer(signal.ITIMER_REAL, signal_delay)
                signal.setitimer(signal.ITIMER_REAL, 0)
                return slots
            except KeyboardInterrupt:
                pass
            except FencelineError as error:
                print("the subscriber reported:", error)
                return None


with Cluster() as cluster:
    cluster.start_all()
    with Client(cluster.dir, 0) as client:
        if client.commit_all([b"BUY 1 100"] * ORDER_COUNT)[-1].slot != ORDER_COUNT:
            fail_setup(f"the last order does not have slot {ORDER_COUNT}")
    signal.signal(signal.SIGALRM, (lambda *_: None) if IS_CONTROL else signal.default_int_handler)
    gaps = []
    for index in range(REPLAY_COUNT):
        if slots := replay_orders(cluster, signal_delay=0.02 + 0.007 * index):
            gaps += [
                (slot + 1, next_slot - 1)
                for slot, next_slot in zip(slots, [*slots[1:], ORDER_COUNT + 1])
                if next_slot - slot > 2
            ]
    finish(
        not gaps,
        f"expected no gap in {REPLAY_COUNT} replays; got {len(gaps)} gaps without an error: slots "
        f"{gaps[:4]}",
    )
