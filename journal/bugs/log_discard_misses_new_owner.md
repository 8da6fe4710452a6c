# `log discard` left the history on the new owner if the account moved meanwhile

- Status: fixed
- Kind: wrong answer
- Found by: a lead of the independent checks
- Symptom: The command succeeded, and the owner still had all 40 MB of change logs.
- Cause: It waits up to 5 s for readers, and checked the ownership only before that.
- Fix: It checks again afterwards, and the command repeats the request on the new owner.
- Test: `tests/integration/test_history_races.py::test_discard_follows_a_move_while_it_waits_for_a_reader`
