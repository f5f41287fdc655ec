# The feed took other labels for units, and missed some units

**How it showed.** An array with `resolution = "10 m"` was refused as being in tens of metres, and one with `case = "km2020"` or an empty attribute ended in a
traceback. `mODN`, `Nm-2` and `m²/s` in UTF-8 were refused. `Foot_US`, `depth_ft` and a group's `units = "cm"` counted as metres, and `kg m-2 s-1` as mm/h.

**Found by.** A model-run test of the [checks of units](../feed-checks.md).

**Cause.** Any attribute that parsed as units was taken for them, with an amount or a power of any size. Unread units had become a refusal, while few spellings
were read. `US` was read as microseconds. A group's label counted only if it meant feet.

**Fix.** Outside `units`, an amount is no unit, and nor is a label of the grid. A group's label counts in either system, after the array's own, and so does the
end of a name. A mass of water on an area is compared as a depth.

**Test.** `tests/system/test_feed_labels.py`.
