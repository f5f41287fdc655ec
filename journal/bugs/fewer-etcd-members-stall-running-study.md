# Lowering `etcd_members` stalled a study that was up

**How it showed.** It was lowered from 3 to 1, and `quorra up` was given. The study waited for etcd for ever.

**Found by.** A tester of the operator's tools.

**Cause.** The supervisor stopped two members at once. The third went by the file as it had started with it, and waited for a majority of three.

**Fix.** Members and coordinators count by the roster's newest texts, as the supervisors do.

**Cost.** They read the study file again at each edit.

**Test.** `test_a_study_that_is_up_goes_on_with_fewer_etcd_members`.
