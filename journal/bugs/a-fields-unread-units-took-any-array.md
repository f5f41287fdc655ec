# A field's unread units took any array

**How it showed.** Pascals were mapped as `MPa`, and feet as `m a. s. l.`.

**Found by.** A model-run test of the clients and connectors.

**Cause.** The feed refused an array whose units it could not read, but skipped the whole check if it could not read the field's.

**Fix.** Unread units, on either side, must be spelt alike on both. The cost: two names for one unread unit, such as `gpm` and `gal/min`, need `=c * 1`.

**Test.** `test_a_fields_unread_units_take_no_others` in `tests/reported/test_fed_meanings.py`.
