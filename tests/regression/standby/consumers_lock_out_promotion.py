"""`promote` must work while the active site's mirrors serve their documented number of consumers.

Two mirrors of the active site serve 515 consumers each, half of their limit. With --control they
serve 250 each.
"""
import asyncio
import resource
import threading
import time

import fenceline
from cluster_harness import Cluster, run_checked, wait_until
from promotion_support import SMALL_SITE, describe_result
from restore_helpers import commit_orders
from standby_site import StandbySite
from verdict import IS_CONTROL, expect_failure, fail_setup, finish

CONSUMER_COUNT = 500 if IS_CONTROL else 1030
ACTIVE_MIRROR_IDS = (8, 9)

expect_failure()

served_consumers: set[int] = set()


async def follow_mirror(cluster: Cluster, index: int) -> None:
    await asyncio.sleep(index / 100)
    async with fenceline.AsyncSubscriber(
        cluster.dir, 1, source="mirrors", preferred_mirror_id=ACTIVE_MIRROR_IDS[index % 2],
        timeout=600,
    ) as subscriber:
        async for _ in subscriber.iterate_orders():
            served_consumers.add(index)


async def follow_mirrors(cluster: Cluster) -> None:
    await asyncio.gather(*(follow_mirror(cluster, index) for index in range(CONSUMER_COUNT)))


descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
with Cluster() as cluster:
    for mirror_id in ACTIVE_MIRROR_IDS:
        run_checked(cluster, "admin", "add-mirror", "--id", mirror_id, "--host", "127.0.0.1")
        cluster.start("mirror", mirror_id)
    cluster.start_all()
    west = StandbySite(cluster, "west", *SMALL_SITE)
    west.start_all()
    commit_orders(cluster, 1, size=10)
    threading.Thread(target=lambda: asyncio.run(follow_mirrors(cluster)), daemon=True).start()
    if not wait_until(lambda: len(served_consumers) == CONSUMER_COUNT, 100):
        fail_setup(f"only {len(served_consumers)} consumers got the first slot")
    time.sleep(3)
    print(cluster.run("status")[1].partition("Standby site")[2])

    result = cluster.run(*west.get_promote_arguments(), timeout=60)
    print(describe_result(result))
    finish(
        result[0] == 0,
        f"expected promote to succeed with {CONSUMER_COUNT} consumers; got exit code {result[0]}",
    )
