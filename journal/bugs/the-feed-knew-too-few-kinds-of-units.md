# The feed took percentages for fractions, and refused equal units

**How it showed.** `%` and `mm/m` were mapped as `1`, and `kg/m3` or `N` as `m`. But `psu` was refused as `ppt`, `EL.m` as `m`, "degrees from north" as degrees, and `1380 * h^2.5` as l/s.

**Found by.** Model-run tests of the feed, and a comparison with 0.4.0.

**Cause.** Units without a dimension counted as unread, and a lone sign as no units. Two dimensions were told apart only if both were on a short list.
"Degrees" before any word in c, f or k was a temperature. A datum could only follow its unit. No coefficient could convert.

**Fix.** A ratio has a size, like any unit. An array of any other dimension is refused, unless water's density turns it into the field's.
A coefficient that supplies a dimension may also convert by a hundred or more, if what is left is at least ten times nearer to 1: 1380 leaves 1.38, while 1.38 would leave 0.00138.

**Weighed.** To let every coefficient convert would take `1.7 * h^1.5` for m2/s when the file is in cm. To judge plain factors by their size would take `200 * h * v`, for a river 200 m wide, for l/s.
Those are ambiguous, so they are refused until the conversion is written apart.

**Cost.** A field with `units = "1"` no longer takes an array that is in metres.

**Tests.** `tests/system/test_feed_units.py`, which tries every pair of its names, and `test_a_weirs_coefficient_may_give_litres`.
