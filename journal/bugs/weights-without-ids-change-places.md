# A sorted table of weights without ids gave runs each other's rates

**How it showed.** `quorra reweight` took a table of four rates in reverse, and the 100-year level went from 2 to 4.

**Found by.** A model-run test of the stated limits.

**Cause.** Weights that had changed places were refused only if there were six or more, and a column was in order.

**Fix.** Without ids, weights may not change places, even if they are scaled, nor come to rise or fall throughout. To require ids in every table would have refused the plain column of rates that the guide allows. So a table without ids that is in the wrong order from the first, or is shuffled and revised at once, is still taken by position.

**Cost.** To exchange two rates on purpose takes a column `run`.

**Test.** `WeightKeys.SortingTheFormerWeightsIsNoReweighting`.
