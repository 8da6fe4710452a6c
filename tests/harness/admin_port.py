"""HTTP requests to the admin and monitoring ports of a local cluster."""

import http.client
import ssl
from pathlib import Path
from typing import Optional


def make_tls_context(directory: Optional[Path], holder: str = "operator") -> ssl.SSLContext:
    """Presents the certificate of `holder` in `directory`, if any."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if directory:
        context.load_cert_chain(directory / f"{holder}.pem", directory / f"{holder}.key")
    return context


def send_request(
    port: int, context: Optional[ssl.SSLContext], target: str, body: Optional[str] = None
) -> tuple[int, str]:
    connection = (
        http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=60) if context
        else http.client.HTTPConnection("127.0.0.1", port, timeout=60)
    )
    try:
        connection.request("GET" if body is None else "POST", target, body)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()
