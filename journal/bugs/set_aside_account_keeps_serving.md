# An account that was set aside kept accepting writes under its former name

- Status: fixed
- Kind: loss
- Reproducer: `cluster/set_aside_account_keeps_serving.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: The gateway and the former owner wrote to it, while other servers used its successor.
- Cause: A copy that had a role was only listed.
- Fix: When another account has its name, its role ends and its route closes.
- Test: `tests/integration/test_directory_conflicts.py::test_account_that_lost_its_name_stops_serving`
- Cost: None.
