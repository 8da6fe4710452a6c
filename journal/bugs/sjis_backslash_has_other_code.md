# A backslash converted to `sjis` has another code than in MariaDB

- Status: open
- Kind: wrong answer
- Reproducer: none; see the test
- Found by: A comparison of the SQL leads with MariaDB.
- Symptom: It is stored as `0x5C`, and by MariaDB as `0x815F`. `HEX`, `LENGTH` and an `sjis` client see the difference;
  a Unicode client reads a backslash from both. Its search for one misses a row that was imported with `0x815F`.
- Cause: The conversion keeps ASCII unchanged.
- Fix: None. A build with MariaDB's conversion was tried on a table of f901cce: `=` missed the existing row, and its
  primary key took a second copy. No migration can help, since a converted `0x5C` must become `0x815F`, one that an
  `sjis` client sent must stay, and rows do not record which they hold. Converting only for new columns was built,
  and [undone](upgrade_hides_sjis_rows_with_backslash.md). MariaDB's code also disables the default escape
  character of `LIKE`: there, `CONVERT('a_' USING sjis) LIKE 'a\_'` is false.
  An independent check reproduced that, and that MariaDB misses and duplicates a key with `0x5C` in the same way. It
  still kept the bug open, because a search that worked before an import fails after it.
  A third build gave `0x815F` the weight of `0x5C`, which changes no row. A scan then found the imported row, but index keys are weights: on a table of 0.4.0, lookups
  missed even its exact bytes, the primary key took a duplicate, and `REPAIR TABLE` failed with error 1062 where both codes exist.
  Not built: MariaDB's conversion for whole new accounts. It would avoid the mix of codes, but conversions and cached plans know no account.
- Test: `tests/integration/test_queries.py::test_script_matches_mariadb[sjis_backslash_has_other_code]`
- Cost: None.
