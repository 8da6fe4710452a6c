# A transaction that indexes 50,000 full-text words blocks the table's other inserts

- Status: open
- Kind: hang
- Reproducer: none
- Found by: reading the code
- Symptom: They wait until it ends. MariaDB lets them continue.
- Cause: Each word of each row is a key lock, so a few hundred documents reach the escalation limit of the index.
- Fix: Not attempted. Entries of that index would have to go without key locks.
- Test: `tests/integration/test_open_locking_bugs.py::test_many_fulltext_words_do_not_block_other_inserts`
- Cost: None.
