# Moves of small accounts failed while a neighbour filled the link

- Status: fixed before any release had it
- Kind: availability
- Reproducer: Move 50 accounts that each update 40 kB a second, while another fills a link of 100 Mbit/s.
- Found by: the independent check of `61d44ecb`
- Symptom: Nearly all failed with "no progress for 60 s".
- Cause: All moves' records shared a sixteenth of the link, which was less than the accounts wrote.
- Fix: The first MiB of a move's records does not yield to commits. An account with a longer backlog that writes more than that sixteenth can still fail to move.
- Test: `OverloadTest.SmallAccountsMoveWhileANeighbourFillsTheLink`
- Cost: Each starting move can have one chunk in flight on a full link.
