# The page drew a chance as zero

**How it showed.** For a field that is never positive, the whole map of a chance had the colour of dry ground.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** The page took a maximum of 0 to mean that every run was 0.

**Fix.** It asks for the minimum too.

**Cost.** One more layer in each such answer.

**Test.** `test_the_page_draws_the_chance_for_a_field_that_is_never_positive`, in `tests/system/test_readers.py`.
