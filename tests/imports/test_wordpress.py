"""WordPress is imported while it takes comments."""

import itertools
from contextlib import closing, suppress
from functools import partial

from harness import wait_until
from harness.background import run_in_background
from harness.tenant import Tenant
from harness.wordpress import ADMIN_PAGES, WordPress


def test_no_comment_is_lost(customer, cluster, source, tmp_path):
    port = cluster.servers[0].sql_port
    tenant = Tenant(source.port, customer.login, customer.password, customer.databases[0], list)
    accepted = []

    def post_comments(post_id, stop_event):
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
            text = f"Comment {index} on post {post_id} 🍮."
            with suppress(AssertionError, OSError):  # A request at the switch gets an error page.
                site.post_comment(post_id, text)
                accepted.append(text)

    def wait_for_comments():
        expected_count = len(accepted) + 6
        wait_until(lambda: len(accepted) >= expected_count, "the site accepts comments")

    with closing(WordPress(tmp_path, tenant)) as site:
        site.install()
        post_ids = [site.publish_post(f"Recipe {index}", "Whisk the eggs.") for index in range(3)]
        with run_in_background(*(partial(post_comments, post_id) for post_id in post_ids)):
            wait_for_comments()
            customer.run_import(
                cluster, f"--on-switch=sed -i s/:{source.port}/:{port}/ {site.root}/wp-config.php")
            wait_for_comments()
        query = "SELECT comment_content FROM wp_comments"
        stored = customer.execute(query, port=port)
        assert len(stored) == len(set(stored))
        assert set(stored) >= set(zip(accepted))
        assert set(stored) > set(customer.execute_as_administrator(query))
        site.take_database_errors()
        for path in ADMIN_PAGES:
            site.admin.fetch_page(f"/wp-admin/{path}")
        assert site.take_database_errors() == []
