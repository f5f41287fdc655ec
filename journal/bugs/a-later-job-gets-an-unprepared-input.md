# A later job gets an input that only the first job prepared

**How it showed.** With `if not checkpoint.exists(): prepare()`, a continued run counted with 12, 12, 1, 1 where all should be 12. A result that each job appended beside the edited input had only the last job's part.

**Cause.** Each job got fresh inputs and templates, and nothing compared them with what earlier jobs had used. A folder with an edited input got none of the last job's files.

**Mend.** A job must leave each input as earlier jobs left it, or the study must set `runs.continued_inputs`. Only what was made before the first job attached is withheld from an edited folder. See [the design](../continued-inputs.md).

**Test.** `tests/system/test_continued_inputs.py`.
