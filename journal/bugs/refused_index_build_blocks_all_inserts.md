# A refused `CREATE INDEX` left the account over its storage limit

- Status: fixed
- Kind: promise
- Reproducer: `transactions/refused_index_build_blocks_all_inserts.py`
- Found by: the independent check of the operator's tools
- Symptom: Every later insert got error 1114.
- Cause: The batches had no limits, and nothing removed them when the last commit was refused.
- Fix: Batches obey the storage limit and a commit rate of 0, and a refused last commit discards them. Other rates count only the last commit, because a slowed copy would keep writers waiting.
- Test: `tests/integration/test_schema_change_commits.py::test_index_is_discarded_if_only_its_last_commit_is_refused`
- Cost: None.
- Stored data: The table's next `ALTER`, even of its comment, frees what an earlier refusal left.
