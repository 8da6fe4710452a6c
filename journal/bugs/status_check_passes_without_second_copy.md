# `status --check` passed while an account had one copy

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `fa871b1`
- Symptom: A rolling restart that waited for it could stop the only copy.
- Cause: It failed only for accounts that did not serve.
- Fix: It fails for every listed account.
- Test: `tests/integration/test_status.py`
- Cost: A script that wants only outages must read `problem` in the JSON output.
