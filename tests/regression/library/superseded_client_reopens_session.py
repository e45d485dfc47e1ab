"""A process whose session was superseded must end, and none of its orders may commit later (CL8,
CL10).

`fenceline submit` loses its links (TCP proxies with 50 ms of delay) just after its session has
opened in the log. A second process resumes the client, learns that no order was delivered, and
submits them. Then the links return. `--control` drops the links 0.3 s later, once the opening's
acknowledgment has arrived; the orders are lost in both cases.
"""
import asyncio
import collections
import contextlib
import functools
import shutil

import tomllib
from cluster_harness import PIPE, Cluster
from fenceline import AsyncClient, AsyncSubscriber
from gateway_support import read_log_records
from verdict import IS_CONTROL, fail_setup, finish

ORDERS = ["BUY 1 100", "BUY 2 100", "BUY 3 100"]
blocked_directions: set[str] = set()


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, direction: str
) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(65536):
            await asyncio.sleep(0.05 if direction == "to_client" else 0)
            if "to_client" in blocked_directions:
                return
            if direction not in blocked_directions:
                writer.write(data)


async def proxy_connection(
    port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    replica_reader, replica_writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.gather(
            forward_bytes(reader, replica_writer, "to_replica"),
            forward_bytes(replica_reader, writer, "to_client"),
        )


async def run_takeover(cluster: Cluster) -> str:
    proxied_directory = cluster.root / "proxied"
    shutil.copytree(cluster.dir / "keys", proxied_directory / "keys")
    config_text = (cluster.dir / "cluster.toml").read_text()
    for replica in tomllib.loads(config_text)["replicas"]:
        proxy_port = cluster.base + 70 + replica["id"]
        await asyncio.start_server(
            functools.partial(proxy_connection, replica["client_port"]), "127.0.0.1", proxy_port
        )
        config_text = config_text.replace(
            f"client_port = {replica['client_port']}\n", f"client_port = {proxy_port}\n"
        )
    (proxied_directory / "cluster.toml").write_text(config_text)

    async with AsyncSubscriber(cluster.dir, timeout=15) as subscriber:
        old_process = cluster.spawn(
            "submit", "--client", 1, dir=proxied_directory, stdin=PIPE, stdout=PIPE, stderr=PIPE
        )
        old_result = asyncio.create_task(
            asyncio.to_thread(old_process.communicate, "\n".join(ORDERS), 30)
        )
        await anext(subscriber.iterate_events())
        blocked_directions.add("to_replica")
        if IS_CONTROL:
            await asyncio.sleep(0.3)
        blocked_directions.add("to_client")
    await asyncio.sleep(1)

    async with AsyncClient(cluster.dir, 1, should_resume=True) as new_client:
        if await new_client.wait_until_ready() != 0:
            fail_setup("the links were dropped after the first process's orders")
        await new_client.commit_all(order.encode() for order in ORDERS)
        blocked_directions.clear()
        errors = (await old_result)[1]
    return f"the old process exited with {old_process.returncode} {errors[:110]}"


with Cluster() as cluster:
    cluster.start_all()
    description = asyncio.run(run_takeover(cluster))
    records = read_log_records(cluster)
    print([record.get("payload") or record["cause"] or "opened" for record in records])
    order_counts = collections.Counter(record["payload"] for record in records if "slot" in record)
    finish(
        order_counts == collections.Counter(ORDERS),
        f"expected each order once, got {dict(order_counts)}; {description}",
    )
