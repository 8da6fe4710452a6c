# `status --check` passed for an account that did not serve

- Status: fixed
- Kind: wrong answer
- Reproducer: `operations/missing_history_hides_outage_in_status.py`
- Found by: the independent check "follow-up of operator leads"
- Symptom: The owner was down, and the standby's `missing_history` replaced `not_serving`.
- Cause: Each server's report overwrote the previous one.
- Fix: `status` keeps the most severe problem. The test covers only the trigger, which no longer arises: a standby is published with its history.
- Test: `tests/simulator/tests/history_fetch_test.cpp::HistoryFetchTest.DestinationHasTheHistoryBeforeItIsPublished`
- Cost: None.
