"""PHP applications on loopback, and a minimal browser for them."""

import html
import os
import re
import signal
import socket
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Any, Optional

from harness.polling import wait_until
from harness.ports import PortRange


class PhpServer:
    """PHP's built-in web server. Functions that could reach another host are disabled."""

    def __init__(self, document_root: Path, state_directory: Path, worker_count: int = 4) -> None:
        self._ports = PortRange()
        self.url = f"http://127.0.0.1:{self._ports.base}"
        self.error_log = state_directory / "php-errors.log"
        self.error_log.touch()
        settings = {
            "allow_url_fopen": 0,
            "disable_functions": "mail,curl_exec,fsockopen,stream_socket_client,gethostbyname,"
            "gethostbyaddr,dns_get_record",
            "error_log": self.error_log,
            "log_errors": 1,
            "max_execution_time": 0,
            "opcache.enable_cli": 1,
            "session.save_path": state_directory,
            "sys_temp_dir": state_directory,
        }
        self._process = subprocess.Popen(
            [
                "php", *(f"-d{name}={value}" for name, value in settings.items()),
                "-S", self.url.removeprefix("http://"), "-t", str(document_root),
            ],
            env=os.environ | {"PHP_CLI_SERVER_WORKERS": str(worker_count)},
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True,
        )
        wait_until(
            lambda: socket.create_connection(("127.0.0.1", self._ports.base)),
            "PHP accepts connections", ignored=(ConnectionError,),
        ).close()

    def close(self) -> None:
        os.killpg(self._process.pid, signal.SIGKILL)
        self._process.wait()
        self._ports.release()


class Browser:
    """Keeps cookies and follows redirects. An HTTP error status raises HTTPError."""

    def __init__(self, base_url: str) -> None:
        self.base_url = base_url
        self._opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor()
        )

    def fetch_page(self, path: str, form: Optional[dict[str, Any]] = None) -> str:
        """Sends a GET request, or a POST request if there is a `form`."""
        body = None if form is None else urllib.parse.urlencode(form, doseq=True).encode()
        with self._opener.open(self.base_url + path, body, timeout=120) as response:
            return str(response.read().decode())


def find_input_value(page: str, name: str) -> str:
    """Returns the value of the first input element called `name`."""
    match = re.search(rf"""name=["']{re.escape(name)}["'][^>]*?value=["']([^"']*)""", page)
    assert match, f"no input with name={name} in:\n{page[-3000:]}"
    return html.unescape(match[1])
