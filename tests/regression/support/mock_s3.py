"""An in-memory S3 server on loopback, with unsigned PutObject, GetObject and ListObjectsV2."""
import http.server
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable
from xml.sax.saxutils import escape

PORT = 25400
PAGE_SIZE = 1000
# The HTTP status and the body.
Reply = tuple[int, bytes]


def make_error_reply(status: int, code: str) -> Reply:
    return status, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()


class QuietServer(http.server.ThreadingHTTPServer):
    def handle_error(self, *_: object) -> None:
        """Prints no traceback for a connection that its client has closed."""


class MockS3:
    def __init__(self, tls_context: ssl.SSLContext | None = None, port: int = PORT) -> None:
        self.objects: dict[str, bytes] = {}
        self.write_times: dict[str, float] = {}
        # The operation ("PUT", "GET" or "LIST") and the key or prefix of each request.
        self.requests: list[tuple[str, str]] = []
        self.latency_seconds = 0.0
        self.page_size = PAGE_SIZE
        # A reply that it returns replaces the regular one.
        self.inject_fault: Callable[[str, str], Reply | None] = lambda operation, key: None
        store = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_: object) -> None:
                pass

            def handle_operation(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, reply = store.handle_request(self.command, self.path, body)
                self.send_response(status)
                self.send_header("Content-Length", str(len(reply)))
                self.end_headers()
                self.wfile.write(reply)

            do_GET = do_PUT = handle_operation

        self.server = QuietServer(("127.0.0.1", port), Handler)
        if tls_context:
            self.server.socket = tls_context.wrap_socket(self.server.socket, server_side=True)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.environment = {
            "AWS_ACCESS_KEY_ID": "test-access-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret-key",
            "AWS_SESSION_TOKEN": "",
            "AWS_ENDPOINT_URL_S3": f"http{'s' if tls_context else ''}://127.0.0.1:{port}",
            "no_proxy": "*",
        }

    def handle_request(self, method: str, path: str, body: bytes) -> Reply:
        url = urllib.parse.urlsplit(path)
        query = dict(urllib.parse.parse_qsl(url.query))
        key = url.path.split("/", 2)[2]
        operation = "LIST" if "list-type" in query else method
        key = query.get("prefix", "") if operation == "LIST" else key
        self.requests.append((operation, key))
        time.sleep(self.latency_seconds)
        if reply := self.inject_fault(operation, key):
            return reply
        if operation == "LIST":
            return self.list_objects(key, query.get("continuation-token", ""))
        if operation == "GET":
            return (
                (200, self.objects[key])
                if key in self.objects
                else make_error_reply(404, "NoSuchKey")
            )
        if key in self.objects:
            return make_error_reply(412, "PreconditionFailed")
        self.objects[key], self.write_times[key] = body, time.time()
        return 200, b""

    def list_objects(self, prefix: str, token: str) -> Reply:
        suffixes = (key[len(prefix):] for key in list(self.objects) if key.startswith(prefix))
        names = sorted({prefix + "".join(suffix.partition("/")[:2]) for suffix in suffixes})
        names = [name for name in names if name > token]
        page, is_truncated = names[: self.page_size], len(names) > self.page_size
        text = f"<ListBucketResult><IsTruncated>{str(is_truncated).lower()}</IsTruncated>"
        if is_truncated:
            text += f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>"
        for name in page:
            outer, inner = (
                ("CommonPrefixes", "Prefix") if name.endswith("/") else ("Contents", "Key")
            )
            text += f"<{outer}><{inner}>{escape(name)}</{inner}></{outer}>"
        return 200, (text + "</ListBucketResult>").encode()
