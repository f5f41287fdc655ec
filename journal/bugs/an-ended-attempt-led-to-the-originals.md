# An ended attempt's inputs became links to the originals

**How it showed.** An edit or an `rm` in a failed attempt's folder, or in a replay's, changed the project's own files. So did a job that outlived its attempt:
one that Slurm started after `sbatch` had timed out, one on a node that was taken for dead, and a later job that used a full path from its checkpoint.

**Found by.** A model's test of 0.6.0.

**Cause.** To save room, the collector deleted each unchanged copy, and put a symbolic link to the original in its place.

**Fix.** Nothing takes the place of a deleted copy. A late job then fails for want of its inputs, and it was fenced anyway. A replay keeps its real copies.

**Cost.** An ended attempt's folder no longer shows its unchanged inputs. `quorra replay` does.

**Test.** `test_no_ended_attempt_leads_to_an_original`, in `tests/system/test_what_runs_leave.py`.

A later test found one more such link. A job whose scripts do not mention git has `.git` as a link to the user's repository, and a failed attempt and a replay kept it.
A `git checkout` there would have moved the user's own branch. The collector now removes that link, as `test_neither_a_replay_nor_a_failed_attempt_leads_to_the_users_repository` shows.
