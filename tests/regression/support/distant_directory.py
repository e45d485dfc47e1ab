"""A copy of the cluster directory whose client ports are 40 ms of round trip away."""
import sys
from pathlib import Path

from cluster_harness import PIPE, Cluster, read_line
from link_proxy import create_redirected_directory, list_client_ports
from verdict import fail_setup

FIRST_LISTEN_PORT = 15000
# Delays each direction of each connection by 20 ms.
PROXY = """
import asyncio, functools, sys

async def copy_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(1 << 16):
            loop.call_later(0.02, writer.write, data)
    except OSError:
        pass
    loop.call_later(0.02, writer.close)

async def forward_connection(target_port, reader, writer):
    target_reader, target_writer = await asyncio.open_connection("127.0.0.1", target_port)
    await asyncio.gather(copy_bytes(reader, target_writer), copy_bytes(target_reader, writer))

async def main():
    for listen_port, target_port in enumerate(map(int, sys.argv[2:]), int(sys.argv[1])):
        handler = functools.partial(forward_connection, target_port)
        await asyncio.start_server(handler, "127.0.0.1", listen_port)
    print("listening")
    await asyncio.Event().wait()

asyncio.run(main())
"""


def create_distant_directory(cluster: Cluster) -> Path:
    ports = list_client_ports(cluster)
    command = [sys.executable, "-c", PROXY, FIRST_LISTEN_PORT, *ports]
    if read_line(cluster.popen(command, stdout=PIPE)) != "listening":
        fail_setup("the proxy did not start")
    return create_redirected_directory(cluster, "member", ports, FIRST_LISTEN_PORT)
