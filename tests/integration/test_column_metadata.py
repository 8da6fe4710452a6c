"""MariaDB's extended column metadata, from which drivers decide to parse JSON."""

import re
import subprocess

from harness.tenant import Tenant


def test_extended_metadata(tenant: Tenant) -> None:
    expected = {
        "document": "format=json", "checked": "format=json", "plain": "", "id": "type=uuid",
        "JSON_ARRAY(1)": "format=json", "JSON_EXTRACT(plain, '$')": "format=json",
        "COALESCE(checked, document)": "format=json", "JSON_UNQUOTE(document)": "",
        "CONCAT(checked)": "",
    }
    tenant.execute(
        "CREATE TABLE t (document JSON, checked TEXT CHECK (JSON_VALID(checked)), plain TEXT, "
        "id UUID)", "INSERT INTO t VALUES ()")
    output = subprocess.check_output(
        [*tenant.make_command("mariadb"), "--table", "--column-type-info", tenant.database,
         f"--execute=SELECT {', '.join(expected)} FROM t"], text=True)
    fields = re.findall(r"Field +\d+: +`(.*)`[\s\S]*?^Type: +\w+(?: \((.*)\))?", output, re.M)
    assert dict(fields) == expected
