"""Debian's WordPress, unmodified, installs and keeps working while its account moves."""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import pytest

from harness import Account, wait_until
from harness.tenant import Tenant
from harness.web import Browser
from harness.wordpress import ADMIN_PAGES, PUBLIC_PAGES, WordPress

MOVE_COUNT = 20


@pytest.fixture
def site(account: Account, tmp_path: Path) -> Iterator[WordPress]:
    wordpress = WordPress(tmp_path, Tenant.create_in_account(account))
    try:
        wordpress.install()
        yield wordpress
    finally:
        wordpress.close()


def test_publishing_searching_and_administration(site: WordPress) -> None:
    post_id = site.publish_post("Crème brûlée 🍮", "A custard under burnt sugar.")
    site.post_comment(post_id, "A first comment")
    visitor = Browser(site.server.url)
    for path in [f"/?p={post_id}", "/?s=CUSTARD+sugar", "/?s=creme", "/?tag=baked", "/?day=0"]:
        assert "Crème brûlée 🍮" in visitor.fetch_page(path), path
    assert "Crème brûlée 🍮" not in visitor.fetch_page("/?s=custard+-sugar")
    for path in PUBLIC_PAGES:
        visitor.fetch_page(path)
    for path in ADMIN_PAGES:
        site.admin.fetch_page(f"/wp-admin/{path}")
    assert site.take_database_errors() == []

    # WordPress ignores many failed queries, so the check above must be able to see them.
    site.tenant.execute("DROP TABLE wp_commentmeta")
    visitor.fetch_page(f"/?p={post_id}")
    assert "wp_commentmeta" in "".join(site.take_database_errors())


def test_deleted_posts_are_restored_in_place(site: WordPress, account: Account) -> None:
    site.publish_post("Sourdough", "Feed the starter.")
    sequence = account.get_status()["sequence"]
    visitor = Browser(site.server.url)
    site.tenant.execute("DELETE FROM wp_posts")
    assert "Sourdough" not in visitor.fetch_page("/?s=starter")
    account.cluster.run("restore", account.name, "--in-place", "--to-sequence", sequence)
    assert "Sourdough" in visitor.fetch_page("/?s=starter")
    site.publish_post("Rye", "Bake it slowly.")
    assert site.take_database_errors() == []


def test_serves_pages_and_takes_comments_through_moves(site: WordPress, account: Account) -> None:
    post_ids = [site.publish_post(f"Recipe {index}", "Whisk the eggs.") for index in range(3)]
    comments: list[str] = []
    is_done = threading.Event()

    def visit_post(post_id: int) -> None:
        for index in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            text = f"Comment {index} on post {post_id}."
            site.post_comment(post_id, text)
            comments.append(text)
            assert "Recipe 2" in Browser(site.server.url).fetch_page("/?s=whisk")

    with ThreadPoolExecutor() as pool:
        visitors = [pool.submit(visit_post, post_id) for post_id in post_ids]
        try:
            for _ in range(MOVE_COUNT):
                earlier_count = len(comments)
                wait_until(
                    lambda: len(comments) > earlier_count or any(v.done() for v in visitors),
                    "a comment between two moves",
                )
                site.tenant.move()
        finally:
            is_done.set()
        for visitor in visitors:
            visitor.result()

    stored = site.tenant.execute("SELECT comment_content FROM wp_comments WHERE comment_ID > 1")
    assert sorted(text for (text,) in stored) == sorted(comments)
    assert site.tenant.execute("SELECT SUM(comment_count) FROM wp_posts") == [(len(comments) + 1,)]
    assert site.take_database_errors() == []
    account.verify()
