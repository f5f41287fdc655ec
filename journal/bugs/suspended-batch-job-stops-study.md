# A batch job that was suspended stopped the study

**How it showed.** A job had lent the second of two hosts, which shared the study's directory. While it was suspended, or its network was cut, no run was
acknowledged. The guide says that a lent host which falls silent for half a minute is drained.

**Found by.** A tester who checked the promises.

**Cause.** A host that shared the directory was drained only once its supervisor's lock was free, and a suspended process keeps its locks.

**Fix.** It is also drained after 30 s of silence, if most hosts answer, or all that are not lent. A person on the other side of a cut may be draining this host
meanwhile. So the two drains take turns in the directory, and the one that finds its own side's coordinators retired changes nothing.

A drain tells a suspended host from one that is cut off by the heartbeat in its locks' files. At first it did not, and refused if suspended jobs were most of the hosts,
since their locks seemed to show that its own host was cut off. Now, if the study cannot go on without them, it deletes those files, and marks the lock of each rank's folder as void.
The ranks are then started elsewhere with their data, as if they had been killed. That rests on the fence of a rank's disk, as it does wherever locks are local.
If only a rank is suspended, on a host that is cut off, and the leader says that it may be replaced empty, the drain renames its folder instead.

**Cost.** A job that resumes after 30 s finds that its host has left the study. So may one that resumes after 10 s, while another's drain needs its votes.
A drain watches for 3 s whenever it finds a silent host's locks held. A folder `nodes/RANK.replaced` is left for the user to delete.

**Test.** `test_a_batch_job_that_is_suspended_is_drained_by_the_host_that_stays`, and the one that follows it.
