# An import read a large MyISAM table under one lock

- Status: fixed
- Kind: promise
- Reproducer: `import/import_reads_whole_myisam_table_under_one_lock.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: Its writers waited while 200 MiB were read.
- Cause: Ranges divide only the first column of the primary key, which had one value.
- Fix: The check walks the index, and more than `--max-locked-size` of rows with one value are a blocker.
- Test: `tests/imports/test_definitions.py::test_check_of_a_whole_server`
- Cost: That walk, for large tables with a composite key.
