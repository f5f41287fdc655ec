# A shared primary group was taken for a private one

**How it showed.** A directory of mode 775 was accepted, although other accounts had the same primary group.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** A group's entry does not list those accounts.

**Fix.** Quorra also looks through the accounts, once in each process. A directory service that will not list its
accounts can still hide them.

**Test.** `test_a_group_that_is_anothers_primary_group_is_not_private`, in `tests/audit/test_access_lists.py`.
