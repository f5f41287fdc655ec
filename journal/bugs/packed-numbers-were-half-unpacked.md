# Packed numbers were half unpacked

**How it showed.** With `scale = 0.01` and `add_offset = 10`, 100 was mapped as 110. The file was made up.

**Found by.** A model-run test of the clients and connectors.

**Cause.** One attribute in CF's words ended the search for others, and other words for an offset were not known.

**Fix.** The scale and the offset are each judged alone. Either is refused in other words.

**Test.** `test_numbers_are_not_half_unpacked` in `tests/reported/test_fed_meanings.py`.
