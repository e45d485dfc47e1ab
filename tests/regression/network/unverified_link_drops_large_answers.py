"""P5, CO1: reads that wait out a network outage must finish within 5 s of its repair.

With max_byzantine_replicas = 0, four replicas have crashed. A client commits 100 orders of 8,000
bytes. The network fails. The client's link returns first, and it starts to read those slots
0.3 s before the memory nodes' links return.
--control uses orders of 100 bytes. --default-cluster keeps f = 2 and five replicas, of which the
client reaches one, or all with --all-replicas.
"""
import asyncio
import sys
import time

from cluster_harness import PIPE, read_line, write_line
from fenceline import AsyncClient
from sized_cluster import SizedCluster
from verdict import IS_CONTROL, fail_setup, finish

CLIENT_HOST, MAX_WAIT_SECONDS = ("client", 0), 5


async def run_client() -> None:
    async with AsyncClient(sys.argv[-1], 1) as client:
        payload = b"x" * (100 if IS_CONTROL else 8000)
        outcomes = await client.commit_all([payload] * 100)
        # Earlier reads raise the client's window of reads to 256 KiB.
        for _ in range(4):
            await asyncio.gather(*(client.read_slot(outcome.slot) for outcome in outcomes))
        print("ready")
        await asyncio.to_thread(input)
        # This order makes the client notice that its link is silent.
        pending_order = asyncio.ensure_future(client.commit(b"order"))
        await asyncio.to_thread(input)
        contents = await asyncio.gather(*(client.read_slot(outcome.slot) for outcome in outcomes))
        await pending_order
        assert all(content.payload == payload for content in contents)
        print(time.time())


if "--worker" in sys.argv:
    asyncio.run(run_client())
    sys.exit(0)

is_default_cluster = "--default-cluster" in sys.argv
with SizedCluster(liar_count=2 if is_default_cluster else 0) as cluster:
    cluster.create_network()
    cluster.start_all()
    if not is_default_cluster:
        for index in (0, 2, 3, 4):
            cluster.kill("replica", index)
    client_cuts = [(CLIENT_HOST, replica) for replica in cluster.replicas]
    has_standing_cuts = is_default_cluster and "--all-replicas" not in sys.argv
    standing_cuts = [cut for cut in client_cuts if has_standing_cuts and cut[1][1] != 1]
    memory_cuts = [(replica, node) for replica in cluster.replicas for node in cluster.memory_nodes]
    cluster.cut_links(standing_cuts)
    command = [*cluster.get_prefix(CLIENT_HOST), sys.executable, *sys.argv, "--worker", cluster.dir]
    worker = cluster.popen(command, stdin=PIPE, stdout=PIPE)
    if read_line(worker) != "ready":
        fail_setup("the worker did not commit its orders")
    cluster.cut_links(client_cuts + memory_cuts)
    write_line(worker, "submit")
    time.sleep(3)
    cluster.cut_links(standing_cuts + memory_cuts)
    time.sleep(2.5)
    write_line(worker, "read")
    time.sleep(0.3)
    cluster.cut_links(standing_cuts)
    repair_time = time.time()
    if cluster.submit()[0] != 0:
        fail_setup("another client's order was not acknowledged")
    order_wait = time.time() - repair_time
    read_wait = float(read_line(worker)) - repair_time
    finish(
        read_wait < MAX_WAIT_SECONDS,
        f"expected 100 reads within {MAX_WAIT_SECONDS} s of the repair; got {read_wait:.1f} s, "
        f"while another client's order took {order_wait:.1f} s",
    )
