"""Debian's WordPress on loopback, driven through its web pages."""

import json
import shutil
from pathlib import Path

from harness.tenant import Tenant
from harness.web import Browser, PhpServer, find_input_value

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

    def __init__(self, directory: Path, tenant: Tenant, records_queries: bool = False) -> None:
        self.tenant = tenant
        self.root = directory / "wordpress"
        shutil.copytree(
            "/usr/share/wordpress", self.root, ignore=shutil.ignore_patterns("languages"),
            ignore_dangling_symlinks=True,
        )
        plugin_directory = self.root / "wp-content/mu-plugins"
        plugin_directory.mkdir()
        shutil.copy(Path(__file__).with_name("wordpress_plugin.php"), plugin_directory)
        constants = {
            "DB_HOST": f"127.0.0.1:{tenant.port}", "DB_NAME": tenant.database,
            "DB_USER": tenant.user, "DB_PASSWORD": tenant.password, "DB_CHARSET": "utf8",
            "DISABLE_WP_CRON": True, "WP_HTTP_BLOCK_EXTERNAL": True, "WP_ALLOW_REPAIR": True,
            "AUTOMATIC_UPDATER_DISABLED": True, "SAVEQUERIES": records_queries,
        }
        definitions = "".join(
            f"define('{name}', {json.dumps(value)});\n" for name, value in constants.items()
        )
        (self.root / "wp-config.php").write_text(
            f"<?php\n{definitions}$table_prefix = 'wp_';\nrequire ABSPATH . 'wp-settings.php';\n"
        )
        self.server = PhpServer(self.root, directory)
        self.admin = Browser(self.server.url)

    def close(self) -> None:
        self.server.close()
        shutil.rmtree(self.root)

    def take_database_errors(self) -> list[str]:
        return self._take_log("database-errors.log")

    def take_queries(self) -> list[str]:
        return [json.loads(line) for line in self._take_log("queries.log")]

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

    def _take_log(self, name: str) -> list[str]:
        log_path = self.root / name
        lines = log_path.read_text().splitlines() if log_path.exists() else []
        log_path.unlink(missing_ok=True)
        return lines
