# The safe end of a field was taken for the dangerous one

**Found by** a model's test of 0.6.0. The manual had admitted the first case.

**How it showed.** The 100-year level of `clearance`, or of `12 - level` in the study file, was its safest value. In a question, the load `(1 - peak)^2 * (peak > 1)` had a 100-year level of 0, and a road was passable if any one of its cells had `peak < 0.3`.

**Cause.** Whatever was not known to be worse when low was taken to be worse when high. The study file and questions had two rules for expressions. Both overlooked conditions, and that a square can turn a falling value round.

**Fix.** `study/worse_end.cpp` has one function for both, whose answer may be "unknown". If that would change an answer, a new study or a new edit asks for `low_is_worse`, and a question for `--low-is-worse` or `--high-is-worse`. An answer names its ends in `worst_values`. A stored study keeps its return levels, with a warning, until it is given the key and reweighted.

**What failed.** The text of an expression cannot show that the load above only rises, since its square does not. So the function first tries the expression on 1,024 sets of positive numbers, and reads the text only if those show both directions, or neither.

A model's test of that fix found two gaps. `where(depth > 0.1, clearance, 0)` rises with the depth in those trials, so its highest value was taken, with no question. A mask now says nothing about the field that it masks. And a stored study was refused the key for which its warning asked, if that would have moved dry ground in a new study. Its sides are no longer compared, since no key moves them.

**Cost.** A study with return periods needs the key for each field of an unusual name.

**Tests.** `test_worse_ends.py`, `test_a_study_of_0_6_0_can_be_told_that_low_is_worse`, and `test_marked_arrivals.py`.
