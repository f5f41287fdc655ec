# A run's parameter is text in some rows

**How it showed.** In a column saved with two decimals, `run.parameters` gave the string `"3.50"`, so that run failed.

**Found by.** A model-run test that followed the guides as a newcomer would.

**Cause.** The API keeps such spellings as text, and Python passed them on.

**Mend.** They are converted by their column's type.

**Test.** `test_a_column_of_numbers_gives_numbers_however_they_are_spelt`, in `tests/system/test_sent_values.py`.
