# `--delete` removed old files that the solver had only linked

**How it showed.** The command was `ln -s /archive/7 out`, with `--field depth=out/*.vtu`. The run counted, and the archive's files were gone.

**Found by.** A developer, following a lead.

**Cause.** The files to spare were listed by name before the solver began, and the link was not yet there.

**Fix.** A file is deleted only if it was also made after the solver began. Where the file system keeps no time of birth, that of its last change stands in.

**Cost.** An old file that the solver moves into place stays on the disk.

**Test.** `test_delete_spares_old_files_to_which_the_solver_makes_a_link`, in `tests/system/test_feed_mistakes.py`.
