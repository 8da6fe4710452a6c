# An import ran `--on-switch` for another source

- Status: fixed
- Kind: wrong answer
- Reproducer: the test
- Found by: a follow-up of suspected bugs
- Symptom: An import had stopped in `sealing`, as after a failed `--on-switch`. An import of the same account and database names from another server was refused, but had already run its `--on-switch`, which points that server's application at the first one's data.
- Cause: In that phase the command started before the source was identified, so that a dead source cannot delay it.
- Fix: It starts after the identification. Only if the source cannot be identified, an address that equals the record's new `source_address` suffices.
- Test: `tests/imports/test_switch.py::test_other_server_of_the_same_identity_is_left_unchanged[sealing]`, `::test_switch_command_runs_again_while_the_source_is_down`
- Cost: A silent source delays a repeated `--on-switch` by the connection's timeout of 10 s. A record of release 0.4.0 needs its source.
