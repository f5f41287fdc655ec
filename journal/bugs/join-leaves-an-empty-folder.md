# A join left an empty folder in the study's directory

**How it showed.** After a join by invitation, or a restore under a new name, the directory had an empty `.invitation.` folder.

**Found by.** A tester of the mends.

**Cause.** The scratch folder was removed through its own descriptor, which can only empty it.

**Fix.** It is then removed by its name.

**Cost.** None.

**Test.** `test_a_join_leaves_no_scratch_folder`, in `tests/audit/test_restoring.py`.
