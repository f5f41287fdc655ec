# Running servers close a study that is opened to a group

**How it showed.** Under a umask of 077, the owner gave `up`, and then `up --group`. Once the study had stopped, a member could not read its roster.

**Found by.** A model-run test of the connectors.

**Cause.** Only the command that opened the study changed its umask.

**Fix.** A file that is replaced in an opened folder, or exported there, is given the group's right to read, as a new folder there already was. A private mode stays private.

**Cost.** One `fstat` for each such file. Logs, and what solvers write, keep the old umask until the next start.

**Test.** `test_a_member_reads_a_stopped_study_that_was_opened_as_it_ran`, in `tests/system/test_permissions.py`.
