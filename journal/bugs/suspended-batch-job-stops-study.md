# A batch job that was suspended stopped the study

**How it showed.** A job had lent the second of two hosts, which shared the study's directory. While it was suspended, or its network was cut, no run was
acknowledged. The guide says that a lent host which falls silent for half a minute is drained.

**Found by.** A tester who checked the promises.

**Cause.** A host that shared the directory was drained only once its supervisor's lock was free, and a suspended process keeps its locks.

**Fix.** It is also drained after 30 s of silence, if most hosts answer, or all that are not lent. A person on the other side of a cut may be draining this host
meanwhile. So the two drains take turns in the directory, and the one that finds its own side's coordinators retired changes nothing.
If a suspended rank's vote is needed, and the leader says that it may be replaced empty, the drain renames its folder and deletes its lock's file. That
leaves the old process where it would be on a host with its own directory.

**Cost.** A job that resumes after 30 s finds that its host has left the study. The folder `nodes/RANK.replaced` is left for the user to delete.

**Test.** `test_a_batch_job_that_is_suspended_is_drained_by_the_host_that_stays`.

**Still open.** If suspended jobs are most of the hosts, the drain takes their locks for a sign that its own host is cut off, and refuses.
`test_suspended_batch_jobs_are_drained_though_they_are_most_of_the_hosts` is expected to fail.
