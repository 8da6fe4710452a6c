# The replacement of many witnesses stalls all writes on a link

- Status: open
- Kind: promise
- Reproducer: Four servers at 100 Mbit/s, and a long `replication.rebuild_delay`. Kill the standby of ten accounts, write 13 MB to each, and pause their witness.
- Found by: the independent check of `61d44ecb`
- Symptom: Writes stall for 11.5 s, and for 8 s in 0.4.0, instead of at most 2 s. On `3a837775`, with eight such accounts on the paused witness, they stalled for 8.9 s.
  Three accounts whose witness was already on the remaining server stalled for 8.7 s, one of them with an almost empty log. No statement failed.
- Cause: The log shows all new witnesses named within 50 ms of the detection. The rest is the time of 8 times 13 MB on the link. `choose_witness` lets each new witness
  inherit up to 16 MiB, for each account and not for the link, and commits wait for the witness from the write that names it. A required feed bypasses the window
  (`LinkWindow::Share::admit_records`), so these logs keep it full, and all other commits on that link wait in `reserve_bytes`.
- Fix: None yet. Applying `WitnessSelector::admit_inherited_bytes` to all replacements cuts the test's stall from 6 s to 0.24 s. It was rejected, since the commits that are not
  inherited stay on the owner and the lost witness only, and a takeover then needs that witness. The earlier commits have to follow in the background, behind new ones.
- Test: `FullLinkTest.ReplacementOfManyWitnessesStallsNoWriter`, which is expected to fail
- Cost: None.
