# OpenFOAM sends the state of another time

**How it shows.** With `steps = 1`, no times and six write intervals, the map is of the first interval, where the guide promised the last. And `nearWallFields`, if it is listed late or has stopped, counts stale: 2.11 m/s for 5.60.

**Found by.** A model's test of 0.6.0.

**Cause.** The case's own number of intervals was never compared with the study's steps. And every field that the registry does not own was taken for the solver's, which is always fresh.

**Fix.** A case that outlasts a study without times is refused. Spreading the steps would be a guess, and would mix two meanings in a stored study. A field that appears after the function objects were constructed is checked like any other result.

**What remains.** A function object that makes a field of its own in its constructor, and is listed before Quorra's, is still taken for the solver. `stabilityBlendingFactor` does that, and an expected failure shows it. By its header, so does `energyTransport`.

**Test.** `test_a_study_without_times_is_not_given_the_start_of_a_longer_case` and `test_a_field_is_out_of_date_if_what_it_is_made_from_is`.
