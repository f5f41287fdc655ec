# An edit of `server.etcd` stopped a running study, or elected two leaders

**How it showed.** `server.etcd` was added, and `quorra up` given again. The study's own etcd was stopped, and the study waited for it until a coordinator was killed.
After the opposite edit, a coordinator that restarted was elected beside the leader, and waited for ranks that never came. No run was lost.

**Found by.** A developer who read which keys a running node takes up.

**Cause.** Supervisors go by the newest study file, but a coordinator kept the etcd that it had started with.

**Fix.** While servers run, a file that names another etcd is refused. A list that keeps one of its URLs counts as the same etcd. A coordinator restarts when
it hears of any change to the list, which it may have missed while its host was off.

**Cost.** Moving to another etcd takes a `quorra down`, as the reference always said.

**Test.** `test_a_study_moves_to_another_etcd_only_while_it_is_stopped`, in `tests/system/test_operations.py`.
