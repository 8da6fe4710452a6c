# A move of an account with three copies can drop both standbys

- Status: fixed
- Kind: promise
- Reproducer: the test, on the schedule of the commit that added this record
- Found by: the simulator, after an unrelated change of its schedule
- Symptom: Just after a move, the record named one standby instead of two, and a third copy was made anew.
- Cause: The new owner published the former standby before another standby had answered its attach. `publish_standby` took the missing answer for a server that knows no member lists, and kept one standby.
- Fix: It waits until every standby has answered.
- Test: `ThreeCopiesTest.MoveKeepsThreeMembersAndTheSameStandbys`, `RoleMachineTest.ThirdCopyIsPublishedOnlyOnceEachStandbyHasAnswered`
- Cost: None.
