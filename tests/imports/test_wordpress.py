"""WordPress is imported and rolled back while it takes comments."""

import itertools
from contextlib import closing, suppress
from functools import partial

from harness import wait_until
from harness.background import run_in_background
from harness.hosted_account import read_import_result
from harness.tenant import Tenant
from harness.wordpress import ADMIN_PAGES, WordPress


def test_no_comment_is_lost(customer, cluster, source, tmp_path):
    port = cluster.servers[0].sql_port
    tenant = Tenant(source.port, customer.login, customer.password, customer.databases[0], list)
    accepted = []
    numbers = itertools.count()

    def post_comments(post_id, stop_event):
        for index in itertools.takewhile(lambda _: not stop_event.is_set(), numbers):
            text = f"Comment {index} on post {post_id} 🍮."
            with suppress(AssertionError, OSError):  # A request at the switch gets an error page.
                site.post_comment(post_id, text)
                accepted.append(text)

    def wait_for_comments():
        expected_count = len(accepted) + 6
        wait_until(lambda: len(accepted) >= expected_count, "the site accepts comments")

    def format_redirection(old_port, new_port):
        return f"--on-switch=sed -i s/:{old_port}/:{new_port}/ {site.root}/wp-config.php"

    def check_site(database_port):
        expected = set(zip(accepted))
        stored = customer.execute("SELECT comment_content FROM wp_comments", port=database_port)
        assert len(stored) == len(set(stored))
        assert set(stored) >= expected
        site.take_database_errors()
        for path in ADMIN_PAGES:
            site.admin.fetch_page(f"/wp-admin/{path}")
        assert site.take_database_errors() == []
        return set(stored)

    with closing(WordPress(tmp_path, tenant)) as site:
        site.install()
        post_ids = [site.publish_post(f"Recipe {index}", "Whisk the eggs.") for index in range(3)]
        writers = [partial(post_comments, post_id) for post_id in post_ids]
        with run_in_background(*writers):
            wait_for_comments()
            customer.run_import(
                cluster, "--reverse-replication", format_redirection(source.port, port))
            wait_for_comments()
        assert check_site(port) > set(
            customer.execute_as_administrator("SELECT comment_content FROM wp_comments"))
        with run_in_background(*writers):
            wait_for_comments()
            result = read_import_result(
                customer.start_rollback(cluster, format_redirection(port, source.port)))
            wait_for_comments()
        assert result["tables_copied"] == 0
        check_site(source.port)
