# A constant with units let feet pass for metres

**How it showed.** `=v^2 / 19.62`, with `v` in ft/s, counted in a field of metres. So did `9810 * h` in feet, as pascals.

**Found by.** A model-run test of the [checks of units](../feed-checks.md).

**Cause.** A term was compared with the field only if it had the field's dimension. A number may change that, so any other term with a number passed.

**Fix.** The constant supplies the dimension that is lacking, in one system of units: the field's, or an array's. One of those must give the field's unit.
Where a file only names its system, the array may be of any kind, and one kind must fit.

**Cost.** A constant that also converts, [unless its size shows that](the-feed-knew-too-few-kinds-of-units.md), is refused until the conversion is written as a number of its own.
The constant's value is not checked: 19.62 in a field of feet is the user's own formula.

**Tests.** `test_units_follow_the_values`, in `tests/system/test_feed_every_way.py`, and `test_a_constant_does_not_hide_a_files_system`, in `test_feed_labels.py`.
