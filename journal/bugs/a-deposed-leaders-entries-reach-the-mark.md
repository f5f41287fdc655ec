# A deposed leader's entries could reach the high-water mark

**How it showed.** Two disks went back to before a raise of `replicas`, while etcd forgot. They had entries of an earlier leader that were never published, and so passed the mark, though they lacked acknowledged runs.

**Found by.** Spin. It was a stated limit.

**Cause.** The mark was only a length.

**Fix.** It also has the highest term that has published an entry, and a ledger must reach both. A history on one host may be superseded by one that spans hosts, whatever its term. So the mark has
a second term, of voters that span hosts, and only that binds such a ledger.

**What cannot be mended.** A model-run audit put two of five hosts back to when they were the only ones, with their marks, and kept the others off. If all that the two can read goes back too, then every byte and every message
is as it would be had the study lost power at that time. That study must resume, and no program can act differently on the same input. So some trace must survive, and be in reach.

In that audit one did, since only the studies' disks went back: [the home now has a copy of the mark](an-old-directory-takes-its-mark-along.md).

**Cost.** Only a leader marks its term. A host with its own directory that has not led since has only the length.

**Test.** `Witness.ExposesDisksWithALongerLedgerOfAnEarlierLeader`, and the model's rule `MARKING_TERMS`.
