# `LENGTH` and `GET_LOCK` were reported as `BIGINT`

- Status: fixed
- Kind: promise
- Reproducer: The test below.
- Found by: The list of unreproduced leads of the independent SQL check.
- Symptom: Node's `mariadb` connector returns that type as `BigInt`.
- Cause: Their display width selected the type.
- Fix: They are `INT`, as in MariaDB.
- Test: `tests/integration/test_function_results.py::test_lengths_and_lock_results_have_32_bits`
- Cost: None.
