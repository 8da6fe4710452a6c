"""The S3 client keeps the contract of an object store against a real server."""

import os
import subprocess
from contextlib import closing

import pytest

from harness.commands import get_build_directory
from harness.s3_server import S3Server


@pytest.fixture(scope="module")
def s3_server(tmp_path_factory):
    with closing(S3Server(tmp_path_factory.mktemp("s3"))) as server:
        yield server


def run_contract_tests(s3_server, **variables):
    environment = {"TENANTDB_TEST_STORE_URL": s3_server.url} | s3_server.environment | variables
    return subprocess.run(
        [get_build_directory() / "archive_store_test", "--gtest_fail_fast"], text=True,
        env=os.environ | environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def test_contract(s3_server):
    result = run_contract_tests(s3_server)
    assert result.returncode == 0, result.stdout


def test_errors_name_their_cause(s3_server):
    for variables, expected_text in [
        ({"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch"),
        ({"AWS_SECRET_ACCESS_KEY": ""}, "needs the environment variables"),
        ({"TENANTDB_TEST_STORE_URL": "s3://archive/../other"}, "expected s3://BUCKET/PREFIX"),
    ]:
        result = run_contract_tests(s3_server, **variables)
        assert result.returncode != 0 and expected_text in result.stdout, result.stdout
