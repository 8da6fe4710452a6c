"""Compares the rows and times of WordPress's queries with MariaDB's, on a large site.

Usage: PYTHONPATH=tests /usr/bin/python3 bench/wordpress.py [--posts N]

WordPress runs on MariaDB and records its queries. A dump then copies the site to tenantdb, and each
distinct SELECT runs on both, alternately. Exits with 1 if any rows differ.
"""

import argparse
import random
import re
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, closing
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, Iterable

from harness import Cluster, Connection, MariaDb, query_rows
from harness.tenant import Tenant
from harness.web import Browser
from harness.wordpress import ADMIN_PAGES, PUBLIC_PAGES, WordPress

FIRST_ID = 100
TERM_COUNT = 2000
REPEAT_COUNT = 5
ARCHIVE_PAGES = [
    "/?paged=500", "/?p=150", "/?s=word17", "/?s=word17+word400", "/?tag=term105", "/?cat=100",
    "/?m=201603", "/?year=2016&paged=3", "/?name=post-150",
]
ADMIN_LISTS = ["edit.php?m=201603", "edit.php?cat=100&paged=2", "edit-comments.php?paged=50"]


def insert_rows(connection: Connection, target: str, rows: Iterable[tuple[Any, ...]]) -> None:
    batch = list(rows)
    markers = ", ".join(["%s"] * len(batch[0]))
    connection.cursor().executemany(f"INSERT INTO {target} VALUES ({markers})", batch)


def add_content(connection: Connection, post_count: int) -> None:
    """Each post has about 2 KB of text, three metadata rows, four terms and one comment."""
    generator = random.Random(1)
    words = [f"word{index}" for index in range(5000)]
    texts = [" ".join(generator.choices(words, k=230)) for _ in range(5000)]
    dates = {
        FIRST_ID + index: datetime(2015, 1, 1) + timedelta(days=3650) * index / post_count
        for index in range(post_count)
    }
    terms = range(FIRST_ID, FIRST_ID + TERM_COUNT)
    categories, tags = terms[:5], terms[5:]
    query_rows(connection, "SET sql_mode = ''")
    insert_rows(
        connection, "wp_posts (ID, post_author, post_date, post_date_gmt, post_modified,"
        " post_modified_gmt, post_title, post_name, post_content, comment_count)",
        ((id, 1, *[date] * 4, f"Post {id}", f"post-{id}", generator.choice(texts), 1)
         for id, date in dates.items()),
    )
    insert_rows(connection, "wp_postmeta (post_id, meta_key, meta_value)", (
        (id, key, generator.randrange(1000))
        for id in dates for key in ["_edit_last", "views", "rating"]
    ))
    insert_rows(
        connection, "wp_comments (comment_post_ID, comment_date, comment_date_gmt, comment_author,"
        " comment_content)",
        ((id, date, date, "Visitor", generator.choice(texts)[:200]) for id, date in dates.items()),
    )
    insert_rows(connection, "wp_terms", ((id, f"Term {id}", f"term{id}", 0) for id in terms))
    insert_rows(connection, "wp_term_taxonomy", (
        (id, id, "category" if id in categories else "post_tag", "", 0, id) for id in terms
    ))
    insert_rows(connection, "wp_term_relationships", (
        (id, term, 0)
        for id in dates for term in [generator.choice(categories), *generator.sample(tags, 3)]
    ))
    for (table,) in query_rows(connection, "SHOW TABLES"):
        query_rows(connection, f"ANALYZE TABLE {table}")


def get_shape(query: str) -> str:
    return re.sub(r"\?(, ?\?)+", "?", re.sub(r"'[^']*'|\b\d+\b", "?", " ".join(query.split())))


def record_queries(directory: Path, tenant: Tenant, post_count: int) -> list[str]:
    """Returns one SELECT of each shape."""
    with closing(WordPress(directory, tenant, records_queries=True)) as site:
        site.install()
        with tenant.connect() as connection:
            add_content(connection, post_count)
        site.take_queries()
        site.post_comment(site.publish_post("Custard", "Whisk the eggs."), "A comment")
        for path in PUBLIC_PAGES + ARCHIVE_PAGES:
            Browser(site.server.url).fetch_page(path)
        for path in ADMIN_PAGES + ADMIN_LISTS:
            if "download" not in path and "repair" not in path:
                site.admin.fetch_page(f"/wp-admin/{path}")
        queries = [query.strip() for query in site.take_queries()]
    pattern = re.compile(r"SELECT\b.*\bFROM\s+wp_", re.DOTALL)
    return list({get_shape(query): query for query in queries if pattern.match(query)}.values())


def copy_database(source: Tenant, destination: Tenant) -> None:
    dump_command = source.make_command("mariadb-dump") + [source.database]
    with subprocess.Popen(dump_command, stdout=subprocess.PIPE) as dump:
        load_command = destination.make_command("mariadb") + [destination.database]
        subprocess.run(load_command, stdin=dump.stdout, check=True)


def measure_query(connections: list[Connection], query: str) -> tuple[list[float], bool]:
    """Returns each server's fastest time in milliseconds, and whether their rows are equal."""
    times: list[list[float]] = [[] for _ in connections]
    results = set()
    for _ in range(REPEAT_COUNT):
        for connection, server_times in zip(connections, times):
            start = time.perf_counter()
            rows = query_rows(connection, query)
            server_times.append((time.perf_counter() - start) * 1000)
            results.add(tuple(sorted(map(repr, rows))))
    return [min(server_times) for server_times in times], len(results) == 1


def compare_queries(connections: list[Connection], queries: list[str]) -> bool:
    measurements = [(*measure_query(connections, query), query) for query in queries]
    measurements.sort(key=lambda measurement: measurement[0][1] / measurement[0][0])
    print("MariaDB ms  tenantdb ms  ratio")
    for (peer_time, own_time), are_rows_equal, query in measurements:
        print(f"{peer_time:10.2f} {own_time:12.2f} {own_time / peer_time:6.2f} "
              f"{'' if are_rows_equal else 'DIFFERENT ROWS '}{' '.join(query.split())}")
    peer_total, own_total = (sum(times[i] for times, _, _ in measurements) for i in range(2))
    print(f"{peer_total:10.2f} {own_total:12.2f} {own_total / peer_total:6.2f} "
          f"total of {len(queries)} queries")
    return all(are_rows_equal for _, are_rows_equal, _ in measurements)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--posts", type=int, default=100000)
    post_count = parser.parse_args().posts
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        mariadb = MariaDb(directory / "mariadb", "--innodb-buffer-pool-size=1G")
        stack.callback(mariadb.close)
        cluster = stack.enter_context(closing(Cluster(directory / "cluster", server_count=1)))
        cluster.start()
        tenants = [
            Tenant.create_in_mariadb(mariadb), Tenant.create_in_account(cluster.create_account())
        ]
        queries = record_queries(directory, tenants[0], post_count)
        copy_database(*tenants)
        are_rows_equal = compare_queries([tenant.connect() for tenant in tenants], queries)
    return 0 if are_rows_equal else 1


if __name__ == "__main__":
    sys.exit(main())
