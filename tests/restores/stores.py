"""Direct access to an archive's objects, for injecting damage."""

from contextlib import suppress
from pathlib import Path
from xml.etree import ElementTree

from harness.s3_server import S3Server


class DirectoryStore:
    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self.url = f"file://{directory}"
        self._directory = directory

    def list_keys(self) -> list[str]:
        return sorted(str(path.relative_to(self._directory))
                      for path in self._directory.glob("*/*/*"))

    def read_object(self, key: str) -> bytes | None:
        with suppress(FileNotFoundError):
            return (self._directory / key).read_bytes()
        return None

    def overwrite_object(self, key: str, contents: bytes) -> None:
        with suppress(FileNotFoundError), open(self._directory / key, "r+b") as file:
            file.write(contents)

    def delete_object(self, key: str) -> None:
        (self._directory / key).unlink(missing_ok=True)


class S3Store:
    def __init__(self, server: S3Server, prefix: str) -> None:
        self.url = f"s3://archive/{prefix}"
        self._server = server
        self._prefix = prefix

    def list_keys(self) -> list[str]:
        listing = ElementTree.fromstring(
            self._server.send_request("GET", f"archive?list-type=2&prefix={self._prefix}%2F"))
        assert listing.findtext("{*}IsTruncated") == "false"
        return sorted(key.text.removeprefix(f"{self._prefix}/")
                      for key in listing.iterfind("{*}Contents/{*}Key"))

    def read_object(self, key: str) -> bytes | None:
        return self._send_request("GET", key)

    def overwrite_object(self, key: str, contents: bytes) -> None:
        assert self._send_request("PUT", key, contents) is not None

    def delete_object(self, key: str) -> None:
        assert self._send_request("DELETE", key) is not None

    def _send_request(self, method: str, key: str, body: bytes = b"") -> bytes | None:
        return self._server.send_request(method, f"archive/{self._prefix}/{key}", body)
