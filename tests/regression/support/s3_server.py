"""SeaweedFS as an S3 server on loopback, behind a proxy that injects faults."""
import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
from typing import Literal

from cluster_harness import BUILD_DIRECTORY, NULL, PIPE, Cluster, wait_until
from verdict import fail_setup

SERVER_PORT, PROXY_PORT = 25333, 25334
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
SKIP_EXIT_CODE = 77
ERROR_RESPONSE = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
# SeaweedFS connects its parts through fixed socket names in /tmp, so concurrent servers would join
# each other. This prefix makes the working directory the program's /tmp, which may hide its file.
PRIVATE_TMP_COMMAND = [
    *("unshare", "--mount", "sh", "-c"),
    'exec 3<"$0" && mount --bind . /tmp && exec /proc/self/fd/3 "$@"',
]

Fault = Literal["none", "error", "hang", "lost_response"]


def find_server_program() -> str:
    """Skips the test if there is none."""
    search_path = f"{BUILD_DIRECTORY.parent}/seaweedfs/bin:{os.environ['PATH']}"
    if program := shutil.which("weed", path=search_path):
        return program
    print("skipped: no SeaweedFS; `scripts/install-packages test` installs it if micromamba exists")
    sys.exit(SKIP_EXIT_CODE)


class FaultProxy:
    def __init__(self) -> None:
        self.fault: Fault = "none"
        self.fault_count = 0
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client = self.listener.accept()[0]
            threading.Thread(target=self.forward_requests, args=[client], daemon=True).start()

    def forward_requests(self, client: socket.socket) -> None:
        with contextlib.suppress(OSError), client:
            with socket.create_connection(("127.0.0.1", SERVER_PORT)) as server:
                is_response_lost = threading.Event()
                arguments = [server, client, is_response_lost]
                threading.Thread(target=self.forward_responses, args=arguments, daemon=True).start()
                while data := client.recv(1 << 16):
                    fault = self.fault
                    if fault == "lost_response" and data.startswith(b"PUT "):
                        is_response_lost.set()
                    if fault in ("none", "lost_response"):
                        server.sendall(data)
                        continue
                    self.fault_count += 1
                    if fault == "error":
                        client.sendall(ERROR_RESPONSE)
                    while client.recv(1 << 16):
                        pass
                server.shutdown(socket.SHUT_RDWR)

    def forward_responses(
        self, server: socket.socket, client: socket.socket, is_response_lost: threading.Event
    ) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 16):
                if is_response_lost.is_set() and not data.startswith(b"HTTP/1.1 100"):
                    self.fault_count += 1
                    break
                client.sendall(data)
        with contextlib.suppress(OSError):
            client.shutdown(socket.SHUT_RDWR)


class S3Server:
    """Gives the commands of `cluster` its credentials, and the proxy as their endpoint."""

    def __init__(self, cluster: Cluster, program: str) -> None:
        self.cluster, self.program = cluster, program
        self.directory = cluster.root / "s3"
        self.directory.mkdir()
        credentials = {"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}
        identity = {"name": "test", "credentials": [credentials], "actions": ["Admin"]}
        (self.directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.proxy = FaultProxy()
        cluster.env |= {
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_SESSION_TOKEN": "",
            "AWS_ENDPOINT_URL_S3": f"http://127.0.0.1:{PROXY_PORT}",
            "no_proxy": "*",
        }
        self.start()

    def start(self) -> None:
        options = {
            "ip": "127.0.0.1",
            "dir": "/tmp",
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 100,
            "volume.max": 50,
            "volume.minFreeSpace": "100MiB",
            "s3": "true",
            "s3.config": "/tmp/s3.json",
            "s3.port": SERVER_PORT,
        }
        arguments = [f"-{key}={value}" for key, value in options.items()]
        command = [*PRIVATE_TMP_COMMAND, self.program, "server", *arguments]
        with open(self.cluster.root / "s3.log", "a") as log:
            self.process = self.cluster.popen(command, stdout=log, stderr=log, cwd=self.directory)

    def restart(self) -> None:
        self.process.kill()
        self.process.wait()
        self.start()

    def send_put(self, path: str) -> bool:
        """`path` can have a range such as [1-9], for many requests."""
        command = [
            *("curl", "--silent", "--fail", "--parallel", "--noproxy", "*", "--request", "PUT"),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"),
            *("--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--data", ""),
            f"http://127.0.0.1:{SERVER_PORT}/{path}",
        ]
        return subprocess.run(command, stdout=PIPE, stderr=NULL).returncode == 0

    def create_bucket(self, name: str) -> None:
        if not wait_until(lambda: self.send_put(name), 60):
            fail_setup(f"SeaweedFS did not start: {(self.cluster.root / 's3.log').read_text()}")
