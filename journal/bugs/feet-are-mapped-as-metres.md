# Feet were mapped as metres

**How it showed.** An array in feet counted in a field in metres if the field had `keep = false`, if an expression had `where` or any number but 0, or
if the file said `Velocity = "ft/s"`, as HEC-RAS 5 does. A mask with CF's flags was refused though it was only tested.

**Found by.** A model-run test of solvers' files and tables.

**Cause.** The units were looked up among the kept fields. An expression either kept the units of all its inputs, or was not checked. A label had to
be three letters or more, and nothing else.

**Fix.** [Units follow the values](../feed-checks.md) through the feed's expression, and then through the study's, to every field. Any attribute that
reads wholly as units is a label.

**Test.** `test_a_wrong_file_is_refused_through_every_option` and `test_units_follow_the_values`, in `tests/system/test_feed_every_way.py`.
