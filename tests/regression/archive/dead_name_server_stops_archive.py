"""The first of two DNS servers is silent. The archive in S3 must stay readable and writable.

The resolver has its default settings. In the control, both servers answer.
"""
import socket
import subprocess
import time

from archive_helpers import read_archive_status, start_archiving_mirror, wait_for_archived_slot
from cluster_harness import PIPE, Cluster, wait_until
from mock_s3 import PORT, MockS3
from namespace_cluster import NameServer
from restore_helpers import commit_orders
from verdict import IS_CONTROL, fail_setup, finish

LOCATION, HOST = "s3://venue/orders", "s3.venue.test"

with Cluster() as cluster:
    name_servers = [NameServer(f"127.0.0.{index}", {HOST: ["127.0.0.1"]}) for index in (2, 3)]
    resolver_path = cluster.root / "resolv.conf"
    resolver_path.write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
    subprocess.run(["mount", "--bind", resolver_path, "/etc/resolv.conf"], check=True)
    store = MockS3()
    cluster.env |= {**store.environment, "AWS_ENDPOINT_URL_S3": f"http://{HOST}:{PORT}"}
    cluster.start_all()
    start_archiving_mirror(cluster, 0, LOCATION)
    wait_for_archived_slot(cluster, LOCATION, commit_orders(cluster, 10), 30)

    name_servers[0].is_silent = not IS_CONTROL
    start_time = time.monotonic()
    if socket.getaddrinfo(HOST, PORT)[0][4][0] != "127.0.0.1":
        fail_setup("the second DNS server does not work")
    lookup_seconds = time.monotonic() - start_time
    # A server that closes the connection has the same effect as this restart.
    cluster.kill("mirror", 0)
    cluster.start("mirror", 0)
    commit_orders(cluster, 10)
    object_count = len(store.objects)
    verify = cluster.spawn("verify", "--archive", LOCATION, stdout=PIPE, stderr=PIPE)
    has_archived = wait_until(lambda: len(store.objects) > object_count, 45)
    errors = verify.communicate(timeout=90)[1]
    subprocess.run(["umount", "/etc/resolv.conf"], check=True)
    finish(
        has_archived and verify.returncode == 0,
        f"expected archiving and `verify` to work, since a lookup takes {lookup_seconds:.2f} s; got"
        f" {len(store.objects) - object_count} new objects, the status"
        f" {read_archive_status(cluster)}, and exit code {verify.returncode}:"
        f" {errors.strip()[-120:]!r}",
    )
