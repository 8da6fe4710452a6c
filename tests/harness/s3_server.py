"""A real S3-compatible server on loopback: SeaweedFS from conda-forge."""

import fcntl
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.commands import get_build_directory
from harness.polling import wait_until
from harness.ports import PortRange

PORT_OPTIONS = [f"{service}.port{suffix}" for service in ["s3", "master", "volume", "filer"]
                for suffix in ["", ".grpc"]]


def install_seaweedfs() -> Path:
    if not shutil.which("micromamba") and not os.environ.get("CI"):
        pytest.skip("installing the S3 server requires micromamba")
    prefix = get_build_directory() / "seaweedfs"
    with open(f"{prefix}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (prefix / "bin/weed").exists():
            subprocess.run(["micromamba", "create", "--yes", "--quiet", "--prefix", prefix,
                            "--channel", "conda-forge", "seaweedfs=4.18"], check=True)
    return prefix / "bin/weed"


class S3Server:
    """`url` names an empty bucket. Its clients need the variables of `environment`."""

    url = "s3://archive/fleet"

    def __init__(self, directory: Path) -> None:
        program = install_seaweedfs()
        self._ports = PortRange()
        self.port = self._ports.base
        self.environment = {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.port}",
            "AWS_ACCESS_KEY_ID": "tenantdb", "AWS_SECRET_ACCESS_KEY": "test/secret+key"}
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "s3.json").write_text(json.dumps({"identities": [{
            "name": "tenantdb", "actions": ["Admin", "Read", "Write", "List"],
            "credentials": [{"accessKey": self.environment["AWS_ACCESS_KEY_ID"],
                             "secretKey": self.environment["AWS_SECRET_ACCESS_KEY"]}]}]}))
        with open(directory / "log", "w") as log_file:
            self.process = subprocess.Popen([
                program, "server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1",
                "-s3.config=s3.json", "-s3.port.iceberg=0", "-master.telemetry=false",
                "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock",
                "-master.volumeSizeLimitMB=256", "-volume.max=100", "-volume.minFreeSpace=0",
                *(f"-{name}={port}" for port, name in enumerate(PORT_OPTIONS, self._ports.base)),
            ], cwd=directory, stdout=log_file, stderr=log_file)
        try:
            wait_until(lambda: self._try_put("archive"), "the S3 server creates the bucket")
            # Writes after the first stall until the server has run for 15 s.
            assert self._try_put("archive/first", "x") and self._try_put("archive/second", "x")
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self._ports.release()

    def send_request(self, method: str, path: str, body: bytes = b"") -> bytes | None:
        """Returns the response's body, or None after an error. `path` begins with the bucket."""
        result = subprocess.run([
            "curl", "--silent", "--fail", "--request", method,
            "--aws-sigv4", "aws:amz:us-east-1:s3",
            "--user", "{AWS_ACCESS_KEY_ID}:{AWS_SECRET_ACCESS_KEY}".format(**self.environment),
            "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--max-time", "60",
            *(["--header", "Content-Type: application/octet-stream", "--data-binary", "@-"]
              if method == "PUT" else []),
            f"{self.environment['AWS_ENDPOINT_URL']}/{path}",
        ], input=body, capture_output=True)
        return result.stdout if result.returncode == 0 else None

    def _try_put(self, path: str, body: str = "") -> bool:
        return self.send_request("PUT", path, body.encode()) is not None
