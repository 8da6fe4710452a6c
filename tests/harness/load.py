"""Runs the load generator. bench/README.md describes its scenarios and reports."""

import json
import shlex
import subprocess
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.cluster import Cluster
from harness.commands import get_build_directory, make_command

Group = dict[str, Any]
PASSWORD = "test-password"


class LoadError(Exception):
    """The load generator failed, or found a wrong answer or a lost or repeated write."""


def make_group(name: str, port: int, **fields: Any) -> Group:
    return {"name": name, "password": PASSWORD, "addresses": [f"127.0.0.1:{port}"], **fields}


def list_account_names(group: Group) -> list[str]:
    return [f"{group['name']}{index}" for index in range(group.get("account_count", 1))]


def create_accounts(cluster: Cluster, group: Group, server: str = "s0") -> None:
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(
            lambda name: cluster.create_account(name, server, PASSWORD), list_account_names(group)
        ))


def format_event(cluster: Cluster, *arguments: object) -> str:
    """Returns an entry of `event_commands` that runs an administration command."""
    return shlex.join(make_command("--cluster", cluster.directory, *arguments, "--json"))


def create_dataset(*groups: Group) -> None:
    run_generator("prepare", {"groups": groups})


def run_load(*groups: Group, **scenario: Any) -> Any:
    """Returns the report. SQL errors are in it and raise nothing."""
    return json.loads(run_generator("run", {"groups": groups, **scenario}))


def run_generator(command: str, scenario: dict[str, Any]) -> str:
    result = subprocess.run(
        [get_build_directory() / "tenantdb-load", command],
        input=json.dumps(scenario), capture_output=True, text=True,
    )
    if result.returncode == 0:
        return result.stdout
    report = json.loads(result.stdout or '{"groups": {}, "events": []}')
    details = {
        name: {key: group[key] for key in ("wrong_answer_count", "mismatches", "errors")}
        for name, group in report["groups"].items()
    }
    last_event = report["events"][-1:]
    raise LoadError(f"exit_code={result.returncode} {result.stderr} {details} {last_event=}")
