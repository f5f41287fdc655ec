# Slow extreme runs spent the overflow budget

**How it showed.** With Lockgate's settings, and the largest twentieth of the floods slow, a study stopped near run
3,890.

**Found by.** The independent review of 0.3.0, in its review of the statistics.

**Cause.** Each late flood escaped in every cell, and waited up to 224 runs for a round. The least budget was half of
the state, and no plan counted even that. The benchmark hid the peak, by giving each series an order of its own.

**Fix.** A round is no longer than twice the slots, so escapes never outweigh them. A reserve of markers takes in many
like values. The plan, the start and the least budget all count both. The benchmark has one order for all series, and
weighs them just before each round.

**Cost.** The least memory includes overflow of about 1.6 times the state. A lower `server.overflow_memory` takes its
place.

**Test.** `test_a_study_finishes_although_its_largest_floods_are_slow`, and
`StatedError.HoldsWithinThePlannedOverflowWhicheverRunsFailOrAreRetried`.
