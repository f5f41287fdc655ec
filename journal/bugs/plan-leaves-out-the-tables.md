# The plan left out the tables

**How it showed.** With a table of 14 MB, a rank took 226 MB of a planned 109, and was killed for memory again and again.

**Found by.** A model-run test of stress.

**Cause.** Each rank parses the study, with a string for each value, and its ledger has the text again.

**Fix.** `MemoryPlan` counts the text, rows and values of both tables. Dropping the rows after the start would not have lowered the peak.

**Test.** `tests/system/test_memory_of_tables.py`.

**Cost.** Such a study is planned larger, and stages less in the same memory. A machine that the figure does not fit now refuses it.
