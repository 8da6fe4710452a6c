# A concurrent creation of one name reports that a login has it

- Status: fixed
- Kind: promise
- Reproducer: the test
- Found by: the independent check of `c7f2cd31`, 1,064 times in a fleet whose clients repeated creations after timeouts
- Symptom: `account create` answered `the name is taken by a login` instead of `the account exists`.
- Cause: The account's key and its login's were read one after the other, and the other creation applied between them.
- Fix: One request reads both.
- Test: `NameClaimsTest.ConcurrentCreationOfOneNameReportsTheAccount`
- Cost: None.
