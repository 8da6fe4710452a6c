# A cut-off one-copy server that is replaced at its own address keeps acknowledging commits

- Status: open
- Kind: loss
- Reproducer: `cluster/cut_off_server_replaced_at_own_address_loses_commits.py`
- Found by: The independent check of the directory fixes.
- Symptom: Without etcd, the original acknowledged 497 commits that its replacement lacks.
- Cause: `Registration::check_name_is_free` accepts silence at the same address.
- Fix: Not attempted yet.
- Test: `tests/known_bugs/test_known_bugs.py::test_reproducer_passes`
- Cost: None.
