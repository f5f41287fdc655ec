# An empty study begins where one was lost, and a rollback passes without a home

**How it shows.** A stopped study's directory is purged or moved, and `quorra up` serves a new study with no runs. Or jobs cannot write the home, the directory is put back from a snapshot,
and the study resumes without its later runs. No command warned of either.

**Found by.** Both were stated as boundaries. A model's review of 0.6.0 showed that asking closes them.

**Cause.** Nothing outside the directory recorded that a path had runs, and a failure to write the note of the high-water mark was passed over.

**Fix.** The leader notes that the path has a study with runs, within two seconds of the first, and a stop notes whether it had none, some or all. A vacant path with such a note needs `--allow-new`. A note that the home will not take
goes beside the study file or the directory, and a study that can write none of them does not start.

**What failed.** At first every start left the note, so a study that was killed before any run had counted was asked about too.
And the note was named after the path alone, so machines with one home refused each other's `/tmp/study`. On a local disk it now has the machine's name too (`test_local_paths.py`).

**Options.** Asking after every deletion would break each script that runs a study to its end, deletes it and runs it again, where no answer can be wrong. So that case is not asked.
A second note for every study would put a folder in every project, and would help only if the home and the study went back without the project.

**Cost.** One option after deleting an unfinished study, and one request for the status in each stop.

**What remains.** If the directory and its note go back together, every byte is as after a power cut at that moment.

**Test.** `test_no_study_is_begun_unasked_where_one_was_lost`, and the three after it.
