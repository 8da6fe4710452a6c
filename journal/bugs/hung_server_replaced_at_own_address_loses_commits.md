# A hung one-copy server that is replaced at its own address acknowledges commits that are lost

- Status: open
- Kind: loss
- Reproducer: `cluster/hung_server_replaced_at_own_address_loses_commits.py`
- Found by: The independent check of the directory fixes.
- Symptom: An image replaced the paused server without `--force`. The resumed original acknowledged 3 to 5
  commits.
- Cause: `Registration::check_name_is_free` accepts silence at the same address.
- Fix: Not attempted yet.
- Test: `tests/known_bugs/test_known_bugs.py::test_reproducer_passes`
- Cost: None.
