# A very long alias took unbounded memory

- Status: fixed
- Kind: crash
- Reproducer: `guards/long_alias_exhausts_owner_and_standby.py`
- Found by: the independent check "guards and bad input"
- Symptom: An alias of 5 MB on a table of 1,000 columns took over 3 GiB on the owner and the standby.
- Cause: Names had no limit and were copied for each column. The binder checked memory only every 1,024 nodes.
- Fix: An identifier or variable name over 4,096 bytes gives error 1059, and a column's alias is cut to 255
  characters. A large constant is admitted before it is copied, and the binder checks memory, `KILL` and the
  time limit every 128 nodes.
- Test: `tests/integration/test_statement_bounds.py::test_statement_fails_alone`
- Cost: none
