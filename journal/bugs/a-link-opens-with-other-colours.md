# A link to a large map opened with other colours

**How it showed.** The sender had a colour bar of 0 to 2.2 m, with floods of 9 m as solid blocks. Whoever opened the link had 0 to 9 m.

**Found by.** A model's test of 0.6.0.

**Cause.** Above 131,072 cells the range came from 128 cells and the first step that was viewed, and the address did not record it. On any mesh, it also depended on the epoch at which it was chosen.

**Fix.** The address has the range, with a digest of what it was chosen for, so that an edited or outdated link gets its own. On a large mesh the range widens when another step has values beyond it.

**Test.** `test_a_link_to_a_large_map_has_its_senders_colours`, in `tests/system/test_page_reading.py`.
