# A dry mark ranked by a guess

**How it showed.** For a level called `eta` with `missing = 9999`, dry ground was the highest water. For an arrival called `front` with `missing = -9999`, it was the earliest flood.

**Cause.** A mark ranked as its number whenever neither the field's name nor a derived field showed its place.

**Fix.** A new study is refused until such a field has `low_is_worse`. A negative mark passes if the field has units other than a time's.
The answer had to be heeded too: with a negative mark and no units, `low_is_worse = true` used to leave dry ground lowest, and now puts it above every value.
A study that has begun keeps its order.

**Test.** `tests/system/test_doubtful_marks.py`.
