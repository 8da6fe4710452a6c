# Two recent disk images serve without the third copy's later commits

- Status: fixed
- Kind: loss
- Reproducer: `two_recent_images_outvote_intact_third_copy.py`
- Found by: the independent check of `c7f2cd31`
- Symptom: All three servers of an account crashed. Two started from recent block-level images, removed the intact third, and served without 20 acknowledged commits.
- Cause: A restarted owner became current as soon as any standby's log continued its own, although that standby had restarted too.
- Fix: It needs a standby that has kept running, or an answer from all. Until then it does not feed a restarted standby, which would count as current afterwards and could take over.
- Test: `ThreeCopiesTest.TwoRestartedCopiesWaitForTheThird`
- Cost: After a crash of all three servers, one that stays down requires `account recover`. A restart of all three takes one more attempt to attach, which is 50 ms.
