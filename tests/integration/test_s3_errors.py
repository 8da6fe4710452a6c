"""The S3 client repeats a request after a transient error, but not for ever, and
trusts only the configured authority."""

import http.server
import os
import ssl
import subprocess
import threading
from collections import Counter

import pytest

from harness import CommandError
from harness.archive import restore_all
from harness.commands import get_build_directory

EMPTY_LISTING = b"<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"


class FailingHandler(http.server.BaseHTTPRequestHandler):
    """Serves an archive without accounts, after `server.failures` for each path."""

    def do_GET(self):
        index = self.server.request_counts[self.path]
        self.server.request_counts[self.path] += 1
        status = self.server.failures[index] if index < len(self.server.failures) else 200
        if status is not None:  # Otherwise the connection closes without a response.
            self.send_response(status)
            self.send_header("Content-Length", str(len(EMPTY_LISTING)))
            self.end_headers()
            self.wfile.write(EMPTY_LISTING)

    do_PUT = do_GET

    def log_message(self, *arguments):
        pass


def test_transient_errors_are_retried(make_cluster, monkeypatch):
    with http.server.HTTPServer(("127.0.0.1", 0), FailingHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "tenantdb")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "secret")
        try:
            cluster = make_cluster(server_count=1)
            server.request_counts, server.failures = Counter(), [503, None, 500, 429]
            assert restore_all(cluster, "s3://backups") == {}
            assert set(server.request_counts.values()) == {5}

            server.request_counts, server.failures = Counter(), [403]
            with pytest.raises(CommandError, match="status=403"):
                restore_all(cluster, "s3://backups")
            server.request_counts, server.failures = Counter(), [503] * 100_000
            with pytest.raises(CommandError, match="status=503"):
                restore_all(cluster, "s3://backups")
        finally:
            server.shutdown()


@pytest.mark.parametrize("bundle", ["endpoint", "other"])
def test_bundle_replaces_the_system_authorities(tmp_path, bundle):
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], capture_output=True).returncode != 0:
        pytest.skip("replacing the system's authorities requires a mount namespace")
    for name in ("endpoint", "other"):
        (tmp_path / name).mkdir()
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}",
             "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", tmp_path / f"{name}.key",
             "-out", tmp_path / name / "certificate.pem"], check=True, capture_output=True)
    subprocess.run(["openssl", "rehash", tmp_path / "endpoint"], check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "endpoint/certificate.pem", tmp_path / "endpoint.key")

    with http.server.HTTPServer(("127.0.0.1", 0), FailingHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        server.request_counts, server.failures = Counter(), [403]
        threading.Thread(target=server.serve_forever, daemon=True).start()
        subprocess.run(
            [*unshare, "sh", "-c", 'mount --bind "$0" /etc/ssl/certs && exec "$@"',
             tmp_path / "endpoint", get_build_directory() / "archive_store_test",
             "--gtest_filter=*.RangesEndWithTheObject"], capture_output=True, env=os.environ | {
                 "TENANTDB_TEST_STORE_URL": "s3://backups",
                 "AWS_ENDPOINT_URL": f"https://127.0.0.1:{server.server_port}",
                 "AWS_ACCESS_KEY_ID": "tenantdb", "AWS_SECRET_ACCESS_KEY": "secret",
                 "AWS_CA_BUNDLE": str(tmp_path / bundle / "certificate.pem")})
        server.shutdown()
    assert bool(server.request_counts) == (bundle == "endpoint")
