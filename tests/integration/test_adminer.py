"""Debian's Adminer browses and edits a database that moves between its requests."""

import re
from pathlib import Path
from typing import Any, Iterator, Optional

import pytest

from harness.tenant import Tenant
from harness.web import Browser, PhpServer, find_input_value


class Adminer:
    def __init__(self, url: str, tenant: Tenant) -> None:
        address = f"127.0.0.1:{tenant.port}"
        self._browser = Browser(url)
        self._prefix = f"/?server={address}&username={tenant.user}"
        self._browser.fetch_page("/")
        self._browser.fetch_page("/", {
            "auth[driver]": "server", "auth[server]": address, "auth[username]": tenant.user,
            "auth[password]": tenant.password, "auth[db]": "",
        })

    def open_page(self, query: str, form: Optional[dict[str, Any]] = None) -> str:
        """Submits `form`, if there is one, with the page's token. The page must show no error."""
        if form is not None:
            form = form | {"token": find_input_value(self.open_page(query), "token")}
        page = self._browser.fetch_page(self._prefix + query, form)
        assert re.findall(r"""class=['"]error['"]>.*""", page) == [], query
        return page


@pytest.fixture
def adminer(tenant: Tenant, tmp_path: Path) -> Iterator[Adminer]:
    # Debian's entry point, which turns off Adminer's check for new versions.
    (tmp_path / "index.php").symlink_to("/etc/adminer/conf.php")
    server = PhpServer(tmp_path, tmp_path)
    try:
        yield Adminer(server.url, tenant)
    finally:
        server.close()


def test_browsing_and_editing(tenant: Tenant, adminer: Adminer) -> None:
    database = f"&db={tenant.database}"
    adminer.open_page(f"{database}&sql=", {"query": """
        CREATE TABLE shelves (id INT PRIMARY KEY);
        CREATE TABLE items (
            id INT AUTO_INCREMENT PRIMARY KEY, shelf INT, name VARCHAR(20) NOT NULL DEFAULT 'none',
            KEY by_name (name), FOREIGN KEY (shelf) REFERENCES shelves (id));
        CREATE VIEW names AS SELECT name FROM items;
        INSERT INTO items (name) VALUES ('custard'), ('sorbet');
        SELECT * FROM items WHERE id = 1;
    """})
    tenant.move()

    for query, expected in {
        "": tenant.database,
        "&processlist=": tenant.user,
        "&variables=": "max_allowed_packet",
        "&status=": "Threads_connected",
        database: "items",
        f"{database}&script=db": "Rows-items",
        f"{database}&database=": "utf8mb4_general_ci",
        f"{database}&schema=": "shelves",
        f"{database}&table=items": "varchar(20)",
        f"{database}&create=items": "none",
        f"{database}&indexes=items": "by_name",
        f"{database}&view=names": "items",
        f"{database}&select=names": "sorbet",
        f"{database}&select=items&order[0]=name&limit=1&page=1": "sorbet",
        f"{database}&select=items&where[0][col]=&where[0][op]=LIKE+%25%25&where[0][val]=ust": "ard",
    }.items():
        assert expected in adminer.open_page(query), query

    adminer.open_page(f"{database}&edit=items&where[id]=2", {
        "fields[id]": 2, "function[shelf]": "NULL", "fields[name]": "crème",
    })
    tenant.move()
    assert tenant.execute("SELECT name FROM items ORDER BY id") == [("custard",), ("crème",)]
    dump = adminer.open_page(f"{database}&dump=", {
        "output": "text", "format": "sql", "db_style": "CREATE", "table_style": "DROP+CREATE",
        "data_style": "INSERT", "tables[]": "items", "data[]": "items", "routines": 1, "events": 1,
        "triggers": 1,
    })
    assert "CREATE TABLE `items`" in dump and "'crème'" in dump

    for operation in ["analyze", "optimize", "check", "repair", "truncate"]:
        adminer.open_page(database, {"tables[]": "items", operation: "1"})
    assert tenant.execute("SELECT COUNT(*) FROM items") == [(0,)]
