# A move's copy delayed each commit of its account for 3.4 s

- Status: fixed
- Kind: promise
- Reproducer: on a link of 100 Mbit/s, 32 connections each commit 200 kB and sleep for 0.8 s, while 250 MB move to a third server
- Found by: a tester of [hot moves](../hot-moves.md)
- Symptom: Nearly all commits took 3.4 s, for 30 s of the move. The copy sent 9.5 MB/s, and the commits 1.6.
- Cause: A copy that yields also gets the rate by which its account's limit lies below the account's earlier rate. The throttle's delay is bounded, so these writers exceeded the limit.
  They then queued for the link's window, where no bound applies, and the copy kept its rate.
- Fix: For 400 ms after any commit has waited 400 ms for its links, copies get only their minimum share. The reproducer's longest commit then took 1.71 to 1.88 s in six runs, against 3.0 to 5.0 s in four.
  Transactions that also share a row [still stall](copy_stalls_writers_of_one_row.md).
- Test: `ThrottledMoveTest.ACopyGetsNoReleasedRateAfterACommitsLongWait`. The whole load does not show the bug in the simulator, whose links serve their senders in order.
- Cost: A move is slower while commits queue for that long, also if they are a neighbour's. `bench/hot_move.py` took 19.1 s, against 18.7 to 19.2 before, on a loaded machine.
  The reproducer's whole move took about 130 s once, and over 150 s twice, when it was ended early. Before, it took 67, 105 and about 130 s. These writers keep 13 commits a second, of about 400 kB with the old row,
  and each crosses the link twice. So the backlog shrinks by only 2 MB/s.
