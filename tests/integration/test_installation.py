"""`cmake --install` yields a program that works outside the checkout."""

import re
import subprocess
from pathlib import Path

from harness import Cluster, get_build_directory


def test_installed_files(cluster: Cluster, tmp_path: Path) -> None:
    subprocess.run(
        ["cmake", "--install", get_build_directory(), "--prefix", tmp_path, "--strip"], check=True
    )
    for name in (
        "lib/systemd/system/tenantdb.service", "share/bash-completion/completions/tenantdb",
        "share/doc/tenantdb/deployment.md", "share/doc/tenantdb/CHANGELOG.md",
        "share/tenantdb/alerts.yml",
    ):
        assert (tmp_path / name).stat().st_size > 0

    for page in (tmp_path / "share/doc/tenantdb").iterdir():
        for target in re.findall(r"\]\(([^)#:]+)[)#]", page.read_text()):
            assert (page.parent / target).exists(), page.name

    program = tmp_path / "bin/tenantdb"
    subprocess.run([program, "--cluster", cluster.directory, "status"], cwd="/", check=True)
    result = subprocess.run(
        [program, "server", "--config", tmp_path / "share/tenantdb/tenantdb.toml", "--check"],
        capture_output=True, text=True,
    )
    assert result.stderr == "tenantdb: name: required setting is missing\n"
