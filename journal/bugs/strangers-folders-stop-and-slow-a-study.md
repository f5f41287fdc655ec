# Other people's folders in /tmp stopped some studies, and slowed all

**Found by:** the whole suite on a busy machine, in which six tests failed by chance.

**How it showed.** Studies of an ordinary user stopped with "cannot read /tmp/quorra-etcd-…: Permission denied". Three tests of 600 to 1,500 short runs passed their time limits.

**Cause.** `finish` turns each dead end for a folder into an empty folder. Some study had collected four of those into `/tmp`, and listed them as results. We did not find which: a backup that is written over a study would do it, since its trees then have entries that their records lack. Later studies looked into those results, and took a closed folder for a fault.

And each attempt made, replaced and removed a link for every entry of `/tmp`.

**Fix.** An empty folder outside the project is no result. A listed folder that cannot be read is not withheld. More than 32 entries of a sticky folder, three or more levels above the project, are one series, with one link, which `finish` leaves alone. At first that held at any level. A model-run test showed that a result written next to the project, after `finish`, was then lost. So it still is in a folder of more than 256 entries.

**Cost.** A run that uses one of those, and does not spell it, starts again once more, uncharged. After `finish` it cannot write there.

**Tests:** the last two of `tests/system/test_private_copies.py`, and `MirrorTest.ACrowdInACommonFolderCostsAnAttemptOneLink`.
