# During an outage of etcd, a short pause ended the lease until etcd returned

- Status: fixed
- Kind: hole
- Reproducer: the test
- Found by: an independent check
- Symptom: A pause of 5 s, of the owner or its only peer, stopped an account with one copy for the rest of the outage.
- Cause: [The lease](../server-identity.md#a-lease-against-clones) of 8 s was renewed at an age of 4 s, and dated from the start of a request that takes 1 s in an outage.
- Fix: Once etcd has not answered for 4 s, a renewal starts every 400 ms, and they overlap. Consecutive ones would leave 4.6 s by calculation, and these leave 5.4 s.
  The rules are unchanged. Counting a request that began under the lease but ended after it was rejected: a pause makes such a request time out although etcd is up.
- Test: `ReplacementTest.LeaseSurvivesAShortPauseDuringAnOutageOfTheDirectory`
- Cost: Without etcd, a server with such accounts sends 2.5 requests a second to each of four peers, where it sent one in 4 s. Before the first extension, only about 2 s are left for a pause.
