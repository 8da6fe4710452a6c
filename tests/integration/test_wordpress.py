"""Debian's WordPress, unmodified, installs and keeps working while its account moves."""

import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

import pytest

from harness import Account, wait_until
from harness.tenant import Tenant
from harness.web import Browser, PhpServer, find_input_value

MOVE_COUNT = 20
ADMIN_PASSWORD = "admin-password"
ADMIN_PAGES = [
    "index.php", "edit.php", "edit.php?s=custard&orderby=title", "edit.php?post_type=page",
    "edit-tags.php?taxonomy=category", "edit-tags.php?taxonomy=post_tag", "edit-comments.php",
    "edit-comments.php?s=comment", "upload.php?mode=list", "themes.php", "plugins.php", "users.php",
    "users.php?s=admin", "profile.php", "options-general.php", "options-discussion.php",
    "options.php", "export.php", "export.php?download=true&content=all",
    "site-health.php?tab=debug", "maint/repair.php?repair=2",
]
PUBLIC_PAGES = [
    "/", "/?feed=rss2", "/?feed=comments-rss2", "/?cat=1", "/?author=1", "/?page_id=2",
    "/?rest_route=/wp/v2/posts", "/?rest_route=/wp/v2/comments",
]


class WordPress:
    """A copy of the packaged files, with this site's configuration."""

    def __init__(self, directory: Path, tenant: Tenant) -> None:
        self.tenant = tenant
        self.root = directory / "wordpress"
        shutil.copytree(
            "/usr/share/wordpress", self.root, ignore=shutil.ignore_patterns("languages"),
            ignore_dangling_symlinks=True,
        )
        plugin_directory = self.root / "wp-content/mu-plugins"
        plugin_directory.mkdir()
        shutil.copy(Path(__file__).parent / "clients/wordpress_plugin.php", plugin_directory)
        constants = {
            "DB_HOST": f"127.0.0.1:{tenant.port}", "DB_NAME": tenant.database,
            "DB_USER": tenant.user, "DB_PASSWORD": tenant.password, "DB_CHARSET": "utf8",
            "DISABLE_WP_CRON": True, "WP_HTTP_BLOCK_EXTERNAL": True, "WP_ALLOW_REPAIR": True,
            "AUTOMATIC_UPDATER_DISABLED": True,
        }
        definitions = "".join(
            f"define('{name}', {json.dumps(value)});\n" for name, value in constants.items()
        )
        (self.root / "wp-config.php").write_text(
            f"<?php\n{definitions}$table_prefix = 'wp_';\nrequire ABSPATH . 'wp-settings.php';\n"
        )
        self.server = PhpServer(self.root, directory)
        self.admin = Browser(self.server.url)

    def take_database_errors(self) -> list[str]:
        log_path = self.root / "database-errors.log"
        lines = log_path.read_text().splitlines() if log_path.exists() else []
        log_path.unlink(missing_ok=True)
        return lines

    def install(self) -> None:
        page = self.admin.fetch_page("/wp-admin/install.php?step=2", {
            "weblog_title": "Desserts", "user_name": "admin", "admin_email": "admin@example.test",
            "admin_password": ADMIN_PASSWORD, "admin_password2": ADMIN_PASSWORD, "pw_weak": "on",
        })
        assert "Success!" in page
        # WordPress detects an empty database by querying its tables.
        assert [line for line in self.take_database_errors() if "doesn't exist" not in line] == []
        self.admin.fetch_page("/wp-login.php")
        page = self.admin.fetch_page("/wp-login.php", {"log": "admin", "pwd": ADMIN_PASSWORD})
        assert "Dashboard" in page

    def publish_post(self, title: str, content: str) -> int:
        editor = self.admin.fetch_page("/wp-admin/post-new.php")
        post_id = int(find_input_value(editor, "post_ID"))
        self.admin.fetch_page("/wp-admin/post.php", {
            "_wpnonce": find_input_value(editor, "_wpnonce"), "action": "editpost",
            "post_ID": post_id, "post_type": "post", "post_title": title, "content": content,
            "post_status": "publish", "publish": "Publish", "comment_status": "open",
            "tax_input[post_tag]": "sweet, baked",
        })
        return post_id

    def post_comment(self, post_id: int, text: str) -> None:
        """The page that WordPress redirects to must show the comment."""
        page = Browser(self.server.url).fetch_page("/wp-comments-post.php", {
            "comment_post_ID": post_id, "author": "Visitor", "email": "visitor@example.test",
            "comment": text,
        })
        assert text in page


@pytest.fixture
def site(account: Account, tmp_path: Path) -> Iterator[WordPress]:
    wordpress = WordPress(tmp_path, Tenant.create_in_account(account))
    try:
        wordpress.install()
        yield wordpress
    finally:
        wordpress.server.close()
        shutil.rmtree(wordpress.root)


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
