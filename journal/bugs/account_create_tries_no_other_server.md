# `account create` failed at random while a dead server was registered

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the review of the known bugs (KB49)
- Symptom: A server is dead, etcd holds an election, and another server restarts. `account create` failed whenever it drew the restarted server, although the others accepted accounts.
- Cause: That server [must refuse](restored_etcd_frees_name_of_absent_account.md), and the command tried no other.
- Fix: Without `--server`, `account create` and `import` draw another server after a refusal, up to five in all. Each one makes its own check, so this equals a repetition of the command.
  If all have restarted, they still refuse until `remove-server` or `directory rebuild`. `restore` still tries one server.
- Test: `tests/integration/test_directory_conflicts.py::test_creation_tries_another_server_if_one_waits_for_a_silent_server`
- Cost: A refusal by every server takes up to five times as long, at 2 s for each if the dead machine is silent.
