# A derived time is labelled with other units

**How it showed.** An arrival time had `units = "min"` in a study in seconds. Water that came after ten minutes arrived at "600 min".

**Found by.** A model-run tester of the clients.

**Cause.** `units` is only a label, and replaced the one that had been worked out.

**Mend.** A start refuses a known unit of time that is not the source's. A stored study still opens, and its label can be edited.

**Test.** `test_a_time_is_in_the_units_that_its_field_names`, in `tests/reported/test_clients.py`.
