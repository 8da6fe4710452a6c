"""Runs the tenantdb binary."""

import os
import subprocess
from pathlib import Path
from typing import Optional

REPOSITORY = Path(__file__).resolve().parents[2]


def get_build_directory() -> Path:
    """Returns $TENANTDB_BUILD, by default build/. A relative path starts at the repository."""
    return REPOSITORY / os.environ.get("TENANTDB_BUILD", "build")


def make_command(*arguments: object) -> list[str]:
    return [str(get_build_directory() / "tenantdb"), *map(str, arguments)]


class CommandError(Exception):
    def __init__(self, result: "subprocess.CompletedProcess[str]") -> None:
        super().__init__(
            f"{' '.join(result.args)}: exit_code={result.returncode}\n"
            f"{result.stderr}{result.stdout[-2000:]}"
        )
        self.result = result


def run_tenantdb(
    *arguments: object, check: bool = True, stdin: Optional[str] = None, timeout: float = 300
) -> "subprocess.CompletedProcess[str]":
    """Runs a command to its end. With `check`, a non-zero exit code raises CommandError."""
    result = subprocess.run(
        make_command(*arguments), input=stdin or "", capture_output=True, text=True, timeout=timeout
    )
    if check and result.returncode != 0:
        raise CommandError(result)
    return result
