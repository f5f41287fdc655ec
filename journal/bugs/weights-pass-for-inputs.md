# Rates in `design.table` passed for inputs

**How it showed.** Correcting a rate gave a continued run a new, empty restart folder. With `sensitivity = true` it was refused as another study. Rates also widened the margins of the inputs that they follow, so Python and `maps.nc` differed after `reweight`.

**Found by.** Model-run tests of a newcomer's path, and of the numbers.

**Cause.** Each of these took every column of the table.

**Fix.** They take `design_without_weights`. `sensitivity = true` means the inputs with which a study began, so one that has the rates among them keeps that map, by the first rates, and can be reweighted.

**Test.** `WeightKeys.WeightsAreNoInput`, `WeightKeys.RatesThatBeganAsAnInputCanBeCorrected`, and `test_correcting_a_rate_keeps_the_checkpoints_of_a_continued_run`.
