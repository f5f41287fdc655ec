# A viewer could cut off an owner who had asked a standby

**How it showed.** A viewer's flood of connections ended the owner's download after 9 of its 60 MB.

**Found by.** A tester who tried to break the limits on viewers.

**Cause.** A standby passed on every read with the viewer token, so the leader took the owner for a viewer.

**Fix.** It passes on the credential that the caller showed.

**Cost.** None.

**Test.** `test_a_viewer_does_not_cut_off_an_owner_who_asks_a_standby`.
