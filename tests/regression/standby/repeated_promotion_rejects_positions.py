"""After an interrupted and repeated planned promotion, a consumer must start at any slot.

The first `promote` is killed once it has recorded its generation in the operator's log, and before
a node has entered that. The repetition reports that nothing is lost. With --control the first
command is not killed.
"""
import fenceline
from cluster_harness import NULL, Cluster, get_memory_states
from gateway_support import Gateway, write_logins
from promotion_support import SMALL_SITE, read_slots
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

expect_failure()

with Cluster() as cluster:
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE, "--mirrors", 1)
    west.start_all()
    commit_orders(cluster, 100, size=10)

    promotion = cluster.spawn(*west.get_promote_arguments(), stdout=NULL)
    log_directory = cluster.dir / "operator-log"
    while promotion.poll() is None and not any(log_directory.glob("generation-*[0-9]")):
        pass
    if not IS_CONTROL:
        promotion.kill()
    promotion.wait()
    if not IS_CONTROL and "entered history" in west.get_log_path(("memory", 0)).read_text():
        fail_setup("the command was killed only after the Enter step")
    output = west.promote()
    print(output)
    if "No acknowledged order is lost, and consumers keep their positions" not in output:
        fail_setup(f"the promotion was not a planned one: {get_memory_states(cluster)}")

    last_slot = commit_orders(cluster, 100, size=10, prefix="new")
    slots, tail_errors = read_slots(cluster, last_slot)
    print(f"tail --from {last_slot}: {slots} {tail_errors}")
    try:
        with fenceline.Subscriber(cluster.dir, last_slot, should_follow=False) as subscriber:
            python_result = str([order.slot for order in subscriber.iterate_orders()])
    except fenceline.FencelineError as error:
        python_result = error.code.name
    write_logins(cluster.dir, {2: "answers"}, feeds=[None])
    gateway = Gateway(cluster)
    gateway.wait_until_healthy()
    feed = gateway.log_in_to_feed(sequence_number=last_slot)
    feed.wait_for_messages(1)
    finish(
        slots == [last_slot] and python_result == f"[{last_slot}]" and last_slot in feed.messages,
        f"expected slot {last_slot} from tail, Subscriber and the feed; got {slots}, "
        f"{python_result} and {feed.describe_state()}",
    )
