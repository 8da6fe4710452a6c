# An owner committed alone although it reached a server for a witness

- Status: fixed
- Kind: loss after a second failure
- Reproducer: the test
- Found by: reading, and a fault test
- Symptom: For up to 16 s after a server had returned, the loss of a standby set `commits_alone`. So did the loss of all peers in other zones, although servers of the same zone ran.
- Cause: A search that got no answer put the server into the same back-off as one that had failed as a member. The search also ended after two groups of peers, and used registrations of up to a second ago.
- Fix: Silence causes no back-off, and a connection attempt from before the search does not count. Before an account begins to commit alone, it reads the registrations again and asks every successor, including those in back-off.
  It skips only those that have failed for this account since its last commit, so servers that answer but store nothing end the search too. Before, three such servers were named in turn
  until their back-offs had outgrown the cycle.
- Test: `WitnessTest.ServerThatHasReturnedIsEligibleAtOnce`, `OwnZoneHoldsTheWitnessIfNoOtherAnswers` and `ServersThatAnswerButStoreNothingAreTriedOnce`
- Cost: If all other servers are silent, commits wait up to 1 s for them, also when they were silent before.
