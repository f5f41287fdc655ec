# The plan left out the tables

**How it showed.** With a table of 14 MB, a rank took 226 MB of a planned 109, and was killed for memory again and again.

**Found by.** A model-run test of stress.

**Cause.** Each rank parses the study, with a string for each value, and its ledger has the text again.

**Fix.** `MemoryPlan` counts the text, rows and values of both tables. Dropping the rows after the start would not have lowered the peak.

**Test.** `tests/system/test_memory_of_tables.py`.

**Cost.** Such a study is planned larger, and stages less in the same memory. A machine that the figure does not fit now refuses it.

**Stored studies.** That also refused a study on the machine where the earlier plan had accepted it, as a model's reading of the change found. A start now asks memory only for tables that are new to the study, or for added ranks.
Ranks make room for the others by leaving states on disk, which is slower. So a stored study that is moved to a machine too small for its tables is not refused, as before. The test is `test_only_tables_that_are_new_to_a_study_must_fit`.
