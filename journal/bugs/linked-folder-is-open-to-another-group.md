# A linked folder of an opened study was open to another group

**How it showed.** A study was opened to `lab`, and `runs` was a link into the department's scratch. The department could read every
run. With the scratch's default access list it could also replace a job's script, and so run commands as the owner.

**Found by.** A tester of the security.

**Cause.** The target's mode, 2750, was taken for that of the opened study, though its group was another. And only the study's own
directory lost its default access list, which overrides the umask.

**Fix.** The mode counts only together with the study's group. Each start removes the default list of every linked folder. In an opened
study, a linked folder that another group can enter is given to the study's group, or failing that is closed.

**Cost.** New files there count against the quota of the study's group.

**A second bug.** Only mode 2750 passed the group's rights on, and a target that had the study's group, or the owner's private one, kept its mode. With 755, 2755
or 2770 the members could not read the runs in it. Now any folder within the study that has its group, the setgid bit and the group's right to read passes
them on. A start adds that bit, and gives a target of the owner's private group to the study's. A new folder drops any access list that it inherits.

**Test.** `test_linked_folders_give_nothing_to_the_group_of_the_folder_above` and the next, in `tests/audit/test_access_lists.py`.
