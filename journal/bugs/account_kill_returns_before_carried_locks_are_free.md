# `account kill` during a cutover returns before its victim's locks are free

- Status: fixed
- Kind: promise
- Reproducer: none; the race was not seen on real processes
- Found by: reading the code
- Symptom: The victim cannot commit, but its locks last up to 1 s longer on the new owner.
- Cause: A cutover between the kill's commit and the victim's end carries the locks. SQL's `KILL` then continues on the new owner, but the operator's request has no identity by which to repeat it.
- Fix: Such a kill defers cutovers, for at most 5 s. The source checks for deferrals again once it has fenced the account.
- Test: `KillTest.WithoutAnOriginDefersCutoversUntilItsVictimHasEnded`. No test covers the second check.
- Cost: A move may need another fence.
