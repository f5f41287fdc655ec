# The 100-year arrival time was the latest arrival

**How it showed.** It said "never" where the 100-year flood was a metre deep, and the page's curve stretched the last finite level.

**Found by.** A model-run test of the page in a browser.

**Cause.** Rates were added up from the high end for every field.

**Fix.** Each field has `low_is_worse`, and levels, rates and curves follow it. It is true for `arrival_time`, `time_of_peak` and `lowest`, and for an
expression that rises with such a field. The negative of any other field keeps the high end, since that is how people asked for a low one.

Nothing but its name tells a sent arrival time from a sent duration. So the default goes by the name, and the study file can say otherwise. The side
travels with the weights, so `quorra reweight` corrects a stored study.

**Test.** `tests/system/test_low_hazards.py`, and `Expression.IsWorseWhenLowIfItRisesWithAnArrivalTime`.

**Cost.** One more key. A sent field with a name such as `t_wet` needs it.

**It came back with a low mark.** A model-run test of the fix gave a sent arrival time `missing = -9999`. Events in which no water came then counted as
the earliest: the level was -9999, and their rates were added to every threshold's. A mark of 1e20 did the same to a water level. For levels, rates and
curves, a mark is now the mildest outcome, whatever its number. That costs a second pass over such a field's values. See `tests/reported/test_marked_arrivals.py`.

Percentiles and chances, and names such as `t_wet`, were [mended later](a-dry-mark-ranked-as-its-number.md).
