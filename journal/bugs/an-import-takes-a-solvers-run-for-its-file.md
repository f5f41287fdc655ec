# An import took a solver's run for its file

**How it showed.** A study had no parameters and no command. An import gave a file the id 1, and left it out. A solver then counted as run 1, and the next import said that the file had counted before. `--from` gave that run the file's digest too.

**Cause.** The record said which id a file had, and the manifest that the id had counted. Neither said whose values those were.

**Mend.** In such a study, the import writes down each attempt's number before that can count. The ledger says which attempt did. If it is not one of the import's, the file gets another id. That is checked before and after the files are sent.

**Test.** `test_a_file_whose_id_a_solver_has_used_gets_another` and the next, in `tests/system/test_import.py`.
