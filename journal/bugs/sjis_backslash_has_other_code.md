# A backslash converted to `sjis` had another code than in MariaDB

- Status: fixed
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: A comparison of the SQL leads with MariaDB.
- Symptom: It was stored as `0x5C`, and by MariaDB as `0x815F`. A search for one missed a row that was imported with `0x815F`.
- Cause: The conversion kept ASCII unchanged.
- Fix: The conversion yields `0x815F`. No migration can convert existing rows, since a converted `0x5C` must change, one that an
  `sjis` client sent must stay, and rows do not record which they hold. A build that changed the conversion everywhere missed such rows and
  duplicated a key. So the tables of earlier releases have a hidden character set, `kLegacySjis`, with the same codes and the former
  conversion. They keep it through alterations that stay in `sjis`. Between the two, bytes are copied and compared as between two `sjis` columns in MariaDB.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[sjis_backslash]`, `tests/integration/test_legacy_sjis.py`
- Cost: As in MariaDB, the default escape character of `LIKE` has no effect on a new `sjis` column unless the client uses `sjis`.
  Release 0.3.0 refuses a new table with such a column.
