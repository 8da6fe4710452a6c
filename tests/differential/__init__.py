"""Compares tenantdb with MariaDB on generated statements; see docs/sql-functions.md."""
