"""SIGHUP keeps a valid certificate if the new one has expired. The control loads a valid one."""
import signal
import socket
import ssl
import subprocess

from cluster_harness import NULL, Cluster, wait_until
from gateway_support import Gateway
from verdict import IS_CONTROL, fail_setup, finish

KEY_OPTIONS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"


def run_openssl(arguments: str) -> None:
    subprocess.run(["openssl", *arguments.split()], cwd=cluster.root, check=True, stderr=NULL)


def create_certificate(day_count: int) -> None:
    run_openssl(f"req -new {KEY_OPTIONS} -subj /CN=gateway -keyout gateway.key -out gateway.csr")
    run_openssl(
        f"x509 -req -in gateway.csr -CA ca.crt -CAkey ca.key -days {day_count} -out gateway.crt"
    )


def get_handshake_error() -> str:
    context = ssl.create_default_context(cafile=cluster.root / "ca.crt")
    try:
        with socket.create_connection(("127.0.0.1", gateway.order_port)) as connection:
            context.wrap_socket(connection, server_hostname="gateway").close()
    except ssl.SSLError as error:
        return str(error)
    return ""


with Cluster() as cluster:
    cluster.start_all()
    run_openssl(f"req -x509 {KEY_OPTIONS} -subj /CN=ca -keyout ca.key -out ca.crt")
    create_certificate(1)
    files = ("--tls-cert", cluster.root / "gateway.crt", "--tls-key", cluster.root / "gateway.key")
    gateway = Gateway(cluster, options=("--threads", 1, *files))
    gateway.wait_until_healthy(60)
    if handshake_error := get_handshake_error():
        fail_setup(handshake_error)
    create_certificate(2 if IS_CONTROL else -1)
    gateway.process.send_signal(signal.SIGHUP)
    if not wait_until(lambda: "feed logins" in gateway.read_log(), 30):
        fail_setup("the gateway did not reload")
    log_lines = [line for line in gateway.read_log().splitlines() if "certificate" in line]
    handshake_error = get_handshake_error()
    finish(
        not handshake_error,
        f"expected a verified handshake; got {handshake_error!r}, health {gateway.get_health()} "
        f"and the log {log_lines}",
    )
