# A second restart of the standby lost its takeover intents

- Status: fixed
- Kind: availability
- Reproducer: the test
- Found by: an independent check of [the intents](../takeover-intents.md)
- Symptom: A standby crashed during its paced takeovers, and again as soon as it was ready. The remaining accounts waited for `account recover --lost-server`.
- Cause: A process accepts only the file of its direct predecessor, and saved the inherited intents 100 ms after it had read them.
- Fix: It saves them before it opens the accounts. A crash between its registration and that write still needs the operator.
- Test: `SecondCrashTest.TakeoversSurviveACrashRightAfterTheRestart`
- Cost: A start with inherited intents waits for one synced file.
