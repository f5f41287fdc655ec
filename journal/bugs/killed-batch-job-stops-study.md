# A batch job that was killed stopped the study

**How it showed.** A second host had joined by `quorra server --foreground`. Its job was killed without warning, and the
study waited for a person.

**Found by.** Not recorded.

**Cause.** Only the job itself drained its host.

**Fix.** The roster notes that the host is lent. When it falls silent, the supervisor of the first host that is not lent
drains it. With no person to vouch for the other disks, its ranks are replaced empty only if the remaining voters have
run throughout, and so cannot have forgotten anything.

**Cost.** A lent host that is cut off for 30 s is drained, if it has a directory of its own and most hosts are in touch. So is one that shares the
directory, and has been dead for 10 s. A supervisor's spec has the new member `lent`.

**Test.** `test_a_batch_job_that_is_killed_is_drained_by_the_host_that_stays` in
[test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
