# A stranger's file replaced a program

**How it showed.** The study's file lay in a folder like `/tmp`. A stranger made a file there with the solver's name,
and it ran as the owner.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** Any word of the command that named a file beside the study's file became that file's path.

**Fix.** In a sticky folder, a stranger's entry is not taken for such a file.

**Test.** `test_a_strangers_file_does_not_replace_a_program_on_the_path`, in `tests/audit/test_planted_files.py`.
