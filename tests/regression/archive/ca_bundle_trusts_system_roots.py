"""With AWS_CA_BUNDLE, only its certificates may verify the S3 server.

The server's certificate is from a CA that is not in the bundle, but in the system's directory of
roots, which the script replaces in its mount namespace. The control leaves that directory empty.
"""
import ssl
import subprocess

from archive_helpers import read_archive_status, start_archiving_mirror
from cluster_harness import NULL, Cluster, wait_until
from mock_s3 import MockS3
from restore_helpers import commit_orders
from verdict import IS_CONTROL, finish

KEY_OPTIONS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def run_openssl(arguments: str) -> None:
    subprocess.run(
        ["openssl", *arguments.split()], cwd=cluster.root, check=True, stdout=NULL, stderr=NULL
    )


with Cluster() as cluster:
    system_directory = cluster.root / "system-roots"
    system_directory.mkdir()
    for name in ("private", "public"):
        run_openssl(f"req -x509 {KEY_OPTIONS} -subj /CN={name} -keyout {name}.key -out {name}.crt")
    run_openssl(
        f"req -new {KEY_OPTIONS} -subj /CN=s3 -addext subjectAltName=IP:127.0.0.1 -keyout s3.key"
        " -out s3.csr"
    )
    run_openssl(
        "x509 -req -in s3.csr -CA public.crt -CAkey public.key -copy_extensions copy -days 1 -out"
        " s3.crt"
    )
    if not IS_CONTROL:
        (system_directory / "public.pem").write_text((cluster.root / "public.crt").read_text())
        run_openssl("rehash system-roots")
    subprocess.run(["mount", "--bind", system_directory, "/etc/ssl/certs"], check=True)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.root / "s3.crt", cluster.root / "s3.key")
    store = MockS3(context)
    cluster.env |= {**store.environment, "AWS_CA_BUNDLE": str(cluster.root / "private.crt")}
    cluster.start_all()
    start_archiving_mirror(cluster, 0, "s3://venue/orders")
    commit_orders(cluster, 10)
    wait_until(lambda: len(store.objects) > 2 or read_archive_status(cluster).get("failing"), 20)
    subprocess.run(["umount", "/etc/ssl/certs"], check=True)
    finish(
        not store.requests,
        "expected no request to a server that AWS_CA_BUNDLE does not verify; got"
        f" {len(store.requests)} requests, {len(store.objects)} stored objects and the status"
        f" {read_archive_status(cluster)}",
    )
