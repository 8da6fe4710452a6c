# `directory rebuild` did not see the witnesses of the other release

- Status: fixed before any release had it
- Kind: loss
- Reproducer: With the new command line and servers of 0.4.0, lose etcd's data and the disk of an owner that has a witness.
- Found by: the independent check of `cbeb94a1`
- Symptom: The rebuild made a former owner serve without the acknowledged commits.
- Cause: `6ef244d5` replaced the field of the survey that has the labels of witnesses, so each release skipped what the other sent.
- Fix: A survey has both fields. A log of which only the label is known counts as longer than every copy.
- Test: `RebuildPlanTest.WitnessWhoseSurveyHasOnlyItsLabelIsKept`
- Cost: Each label is sent twice.
