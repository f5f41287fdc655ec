# A later job read an edited input, and its run counted

**How it showed.** A file in an unlisted folder was edited after one run had counted. The next run read it in its third job, and counted with 50 where the first had 1.
It also counted if its first job read the file, wrote its own checkpoint without calling `save`, and the launcher was killed.

**Found by.** A model's test of [one directory for a run](../one-directory-for-a-run.md), before any release had it.

**Cause.** A copy of an edited file is watched by its time of access. The watch was set when the copy was made, and a later job keeps the first job's copy.
And a new launcher believed only the last job's tripwires, which such a copy does not have.

**Fix.** The tree's note lists these copies, and each job watches them again, until the model has their bytes. A new launcher takes any read of one for the job's.

**Cost.** A run that holds such a copy begins again if something else has read it between two jobs. That includes a backup, and a launcher that compared it and then stopped to ask.

**Tests.** `test_an_edited_input_is_noticed_if_only_the_last_job_reads_it` and the next, in `tests/system/test_continued_inputs.py`.
