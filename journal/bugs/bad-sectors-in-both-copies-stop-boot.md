# Bad sectors in both copies of a small file kept a host from booting

**How it showed.** `quorra boot` refused for good, though the other hosts were serving, and an empty disk would have done.

**Found by.** The audit.

**Cause.** What cannot be read is never taken for absent.

**Fix.** Given an invitation, and once another host answers, the host deletes such items of the roster, marks and definitions, and gets them again.

**Cost.** None.

**Test.** `test_a_host_boots_though_neither_copy_of_a_file_can_be_read`.
