"""An HTTP proxy on loopback that fails a share of the requests to an S3 server."""

import http.client
import http.server
import random
import threading
from collections import Counter
from collections.abc import Callable
from contextlib import closing, suppress

FAULTS = ["status_503", "status_500_after_effect", "no_response", "truncated_response"]


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    server: "FailingProxy"

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and "Content-MD5" not in self.headers:
            self.send_error(400)  # As a bucket with Object Lock does.
            return
        if self.command == "GET":
            self.server.before_read(self.path, self.headers.get("Range", ""))
        fault = self.server.draw_fault()
        if fault == "status_503":
            self.send_error(503)
            return
        with closing(http.client.HTTPConnection("127.0.0.1", self.server.target_port)) as target:
            # The signature covers the Host header, so that is passed on too.
            target.request(self.command, self.path, body, dict(self.headers))
            response = target.getresponse()
            contents = response.read()
        if fault == "status_500_after_effect":
            self.send_error(500)
        elif fault != "no_response":
            self.send_response(response.status)
            self.send_header("Content-Length", str(len(contents)))
            self.end_headers()
            self.wfile.write(contents[:len(contents) // 2] if fault else contents)

    do_GET = do_PUT = do_DELETE = forward_request

    def handle(self) -> None:
        with suppress(ConnectionError):  # Tests kill the clients.
            super().handle()

    def log_message(self, *arguments: object) -> None:
        pass


class FailingProxy(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, target_port: int, failure_rate: float, seed: int) -> None:
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.target_port = target_port
        self.fault_counts: Counter[str] = Counter()
        self.before_read: Callable[[str, str], object] = lambda path, byte_range: None
        self._failure_rate = failure_rate
        self._random = random.Random(seed)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def draw_fault(self) -> str | None:
        if self._random.random() >= self._failure_rate:
            return None
        fault = self._random.choice(FAULTS)
        self.fault_counts[fault] += 1
        return fault

    def close(self) -> None:
        self.shutdown()
        self.server_close()
