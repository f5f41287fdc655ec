# The page wrote return levels more coarsely than their stated error

**How it showed.** A level of 1250.64 m read 1250.6, on a page that stated 0.01 m. Beside that, a readout near the edge of a narrow screen was cut off, the hazard chart's last tick was clipped, a gauge's name had a stray comma, and Play stayed on while its button was hidden.

**Found by.** A model's test of 0.6.0.

**Cause.** The table always wrote five digits. The readout and the chart's margin did not allow for the width of their text.

**Fix.** The table takes its digits from the field's error, as the table of percentiles does. The readout stays within the map, the margin follows the widest tick, and a field of one step stops the player.

**Test.** `test_a_gauges_return_levels_can_be_read_to_the_stated_error`, in `tests/system/test_page_reading.py`.
