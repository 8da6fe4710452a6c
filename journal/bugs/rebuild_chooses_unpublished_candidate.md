# A rebuild replaced a running owner by a candidate

- Status: fixed
- Kind: loss
- Reproducer: `cluster/rebuild_chooses_unpublished_candidate.py`
- Found by: the independent check "follow-up of cluster leads"
- Symptom: About 170 acknowledged rows were missing.
- Cause: The candidate was surveyed later than the owner, so its log seemed longer.
- Fix: A running, intact owner is compared only with its standby and with copies that have a later epoch.
- Test: `tests/unit/cluster/rebuild_plan_test.cpp::RebuildPlanTest.RunningOwnerOutranksACandidateThatWasSurveyedLater`
- Cost: None.
