"""`tenantdb import`, against real MariaDB servers."""
