# No leader was elected after an etcd with a password was restored

**How it showed.** A minute after `etcdctl snapshot restore`, the coordinators still logged "no answer".

**Found by.** A model-run test of restores.

**Cause.** A token names the place in etcd's log at which it was given. A restored etcd counts afresh, and holds the request until it gets there. Only a refusal ended a token.

**Fix.** The client logs in again after any try that gets no answer.

**Test.** `test_a_study_goes_on_after_its_etcd_with_a_password_is_restored`.

**Cost.** One more login after each timeout.
