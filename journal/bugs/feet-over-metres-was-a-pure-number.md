# Feet over metres passed for a pure number

**How it showed.** `=a / b`, with equal lengths in feet and in metres, gave 3.28 in a field whose units were `1`.

**Found by.** A model-run test of the clients and connectors.

**Cause.** `1` counted as no statement.

**Fix.** `1`, `-` and `dimensionless` are a unit, which the sizes in an expression must come to. A field without `units` is still not checked.

**Test.** `test_a_pure_number_comes_from_one_system` in `tests/reported/test_fed_meanings.py`.
