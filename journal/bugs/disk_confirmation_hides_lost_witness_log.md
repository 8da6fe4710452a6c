# `drain --cancel` hid that a witness had lost its log with its disk

- Status: fixed
- Kind: hole
- Reproducer: the test
- Found by: an independent check, by reading
- Symptom: A restarted owner waited for the replaced member, against [invariant 16](../witnesses.md#replaced-members).
- Cause: `may_have_lost_log()` took only an unconfirmed disk for a new one. It also took a restart on an unconfirmed disk for a loss, and then skipped the member.
- Fix: The registration stores the first incarnation of each disk, which is compared with the revision at which the witness was named.
- Test: `ReplacedMemberTest.ConfirmationOfTheWitnessDiskDoesNotHideTheLossOfItsLog`
- Cost: One more field in a registration. A disk that release 0.4.0 started on first is judged by its confirmation, as before.
