# A large table filled etcd's quota for good

**How it showed.** With the largest table and the quota both scaled down by 64, two reweightings left the study without a leader.

**Found by.** A model-run test of the outside programs.

**Cause.** etcd has four copies of the table for a while after an edit, and its default quota of 2 GiB holds just four of the largest.

**Fix.** The study's own members have 8 GiB, which is the most that etcd advises.

**Test.** `test_a_study_with_the_largest_table_goes_on_after_reweighting`.

**Cost.** None unless the room is used. Nothing clears the alarm yet, so many edits of such a table between two compactions could still raise it. An external etcd keeps its own quota. Nothing was tried at full size.
