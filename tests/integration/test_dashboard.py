"""The Grafana dashboard's queries and the alert rules, in a real Prometheus."""

import json
import subprocess
from urllib.error import URLError
from urllib.parse import urlencode
from urllib.request import urlopen

from harness import wait_until
from harness.commands import REPOSITORY
from harness.writers import create_counter_account, keep_counting


def test_every_query_of_the_dashboard_has_a_result(make_cluster, tmp_path):
    cluster = make_cluster(server_count=2, gateway_count=1)
    account = create_counter_account(cluster, "s0")
    cluster.run("certificate", "issue", "prometheus", "--role", "monitor",
                "--directory", cluster.directory / "certificates")
    targets = [member.get_setting("admin.listen") for member in cluster.servers + cluster.gateways]
    files = {
        "ca_file": "authority.pem", "cert_file": "prometheus.pem", "key_file": "prometheus.key"}
    (tmp_path / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(REPOSITORY / "packaging/alerts.yml")],
        "scrape_configs": [{
            "job_name": "tenantdb", "scheme": "https", "static_configs": [{"targets": targets}],
            "tls_config": {
                key: str(cluster.directory / "certificates" / name) for key, name in files.items()},
        }],
    }))
    address = f"127.0.0.1:{cluster.base_port + 60}"

    def call_api(path, **parameters):
        with urlopen(f"http://{address}/api/v1/{path}?{urlencode(parameters)}") as response:
            return json.load(response)["data"]

    dashboard = json.loads((REPOSITORY / "packaging/grafana-dashboard.json").read_text())
    queries = [target["expr"].replace("$instance", ".+").replace("$__rate_interval", "1m")
               for panel in dashboard["panels"] for target in panel.get("targets", [])]
    assert len(queries) > 20
    with subprocess.Popen([
        "prometheus", f"--config.file={tmp_path}/prometheus.yml", "--log.level=warn",
        f"--storage.tsdb.path={tmp_path}/data", f"--web.listen-address={address}",
    ]) as prometheus, keep_counting([account]):
        try:
            wait_until(lambda: len(call_api("query", query="tenantdb_ready")["result"]) == 3,
                       ignored=(URLError, ConnectionError))
            for query in queries:
                wait_until(lambda: call_api("query", query=query)["result"], query)
            wait_until(lambda: all(rule["health"] == "ok" for group in call_api("rules")["groups"]
                                   for rule in group["rules"]))
        finally:
            prometheus.kill()
