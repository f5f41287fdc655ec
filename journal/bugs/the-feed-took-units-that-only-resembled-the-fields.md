# The feed took units that only resembled the field's

**How it showed.** `Grad Fahrenheit` was mapped as `Grad Celsius`, `degrees C` as `degrees`, `miles` as `mil`, `ml` as `ML`, and `mmol m3` as `mmol m-3`.

**Cause.** Two units that the feed could not read passed as equal if each word of one began the other's. The comparison dropped the signs of powers,
any leading number, and the case of letters. `Grad` was always an angle.

**Fix.** Unread units must have the same words with the same signed powers. Plurals, the order of the words and the name of a known unit may differ.
A leading `M` is not an `m`. A word for degrees that comes before the name of a scale is a temperature.

**Cost.** An abbreviation that the feed does not know, such as `part` for `particles`, is now refused until both sides spell it alike.

**Test.** `test_units_that_only_resemble_each_other_are_told_apart`.
