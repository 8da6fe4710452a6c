# The replacement of many witnesses stalls all writes on a link

- Status: fixed
- Kind: promise
- Reproducer: Four servers at 100 Mbit/s, and a long `replication.rebuild_delay`. Kill the standby of ten accounts, write 13 MB to each, and pause their witness.
- Found by: the independent check of `61d44ecb`
- Symptom: Writes stall for 11.5 s, and for 8 s in 0.4.0, instead of at most 2 s. On `3a837775`, with eight such accounts on the paused witness, they stalled for 8.9 s.
  Three accounts whose witness was already on the remaining server stalled for 8.7 s, one of them with an almost empty log. No statement failed.
- Cause: The log shows all new witnesses named within 50 ms of the detection. The rest is the time of 8 times 13 MB on the link. `choose_witness` lets each new witness
  inherit up to 16 MiB, for each account and not for the link, and commits wait for the witness from the write that names it. A required feed bypasses the window
  (`LinkWindow::Share::admit_records`), so these logs keep it full, and all other commits on that link wait in `reserve_bytes`.
- Fix: An inherited log shares half of a full window, so other accounts' commits pass it. That cut their stall in the test from 6 s to 0.8 s, and left 6 s for the accounts with logs.
  So all new witnesses together now inherit 0.4 s of the link, at least 4 MiB or one log, in 2 s. Any further account first names a witness with an empty log, and keeps the former one in its record.
  In a later interval it replaces that witness by one that inherits both logs. Each step is an ordinary replacement, so the record always names a holder of every commit.
  Leaving out the second step was rejected, since a takeover would then need the lost witness until the account has a standby.
- Test: `FullLinkTest.ReplacementOfManyWitnessesStallsNoWriter`, which now checks every account's stall, and that each new witness ends with the whole log
- Cost: One more directory write for each deferred account. Its earlier commits reach the new witness later: about 2 s for each log of several MiB ahead of it on a slow link.
  Until then a takeover needs the former witness or the archive. If the log outgrows 16 MiB meanwhile, or the owner restarts, that lasts until the account has a standby.
  One log of 16 MiB still stalls its own account for over 2 s below 80 Mbit/s.
