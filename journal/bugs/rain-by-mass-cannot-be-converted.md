# Rain that was given by its mass could not be converted

**How it showed.** `=pr * 86400`, with `pr` in kg m-2 s-1, was refused for a field in mm/day.

**Found by.** A model-run trial of the [check of constants](a-constant-with-units-hides-feet.md) with engineers' usual formulas.

**Cause.** Only the check of a plain array knew that a kg/m² of water is a mm.

**Fix.** A term may also be read as that depth. A refusal of a constant now says how to write its conversion apart.

**What is left.** An empirical coefficient that converts is still refused, as in `1380 * h^2.5` for l/s. Only its value tells it from a mistake.

**Cost.** None.

**Test.** `test_units_follow_the_values`, in `tests/system/test_feed_every_way.py`.
