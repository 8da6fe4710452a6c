# `INET6_NTOA` did not abbreviate a single zero group

- Status: fixed
- Kind: wrong answer
- Reproducer: `sql/inet6_ntoa_keeps_single_zero_group.sql`
- Found by: The independent check of clients and SQL.
- Symptom: Its text did not match what MariaDB had stored.
- Cause: `inet_ntop` abbreviates only two or more groups.
- Fix: The first single group is abbreviated if there is no longer run.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[encoded_text]`
- Cost: None.
- Stored data: `INET6_NTOA(INET6_ATON(c))` normalizes stored text. Generated columns and checks that use it
  may differ from their stored rows; `CHECK TABLE` finds them, and `REPAIR TABLE` recomputes the columns.
