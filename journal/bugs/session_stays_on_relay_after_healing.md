# The stop of a former relay gave its sessions error 1213

- Status: fixed
- Kind: promise
- Reproducer: `sessions/session_stays_on_relay_after_healing.py`
- Found by: the independent check of client histories
- Symptom: A session stayed on its relay after the link had healed, and lost its named lock when that server
  stopped.
- Cause: It adopted the direct route, but kept the relayed stream.
- Fix: It resumes on the direct path, and takes its transactions over from its earlier instance.
- Test: `tests/faults/test_broken_links.py::test_scenario[check_locks_follow_the_path]`
- Cost: An owner of an earlier release ends the session's locks at that change, as it does at the change to a relay.
