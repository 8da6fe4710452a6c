# An import never switched over a slow link

- Status: fixed
- Kind: promise
- Reproducer: `import/import_never_switches_over_slow_link.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: With a round trip of 60 ms, it claimed that an idle source wrote too fast.
- Cause: The limit of 100 ms for the last pass included its round trips.
- Fix: The time for reading the position is not counted, and serves as an allowance for the other round trips.
- Test: `tests/imports/test_switch.py::test_switch_over_a_slow_link`
- Cost: The pause is about 25 round trips.
