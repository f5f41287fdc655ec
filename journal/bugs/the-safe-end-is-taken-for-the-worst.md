# The safe end of a field was taken for the dangerous one

**Found by** a model's test of 0.6.0. The manual had admitted the first case.

**How it showed.** The 100-year level of `clearance`, or of `12 - level` in the study file, was its safest value. In a question, the load `(1 - peak)^2 * (peak > 1)` had a 100-year level of 0, and a road was passable if any one of its cells had `peak < 0.3`.

**Cause.** Whatever was not known to be worse when low was taken to be worse when high. The study file and questions had two rules for expressions. Both overlooked conditions, and that a square can turn a falling value round.

**Fix.** `study/worse_end.cpp` has one function for both, whose answer may be "unknown". If that would change an answer, a new study or a new edit asks for `low_is_worse`, and a question for `--low-is-worse` or `--high-is-worse`. An answer names its ends in `worst_values`. A stored study keeps its return levels, with a warning, until it is given the key and reweighted.

**What failed.** The text of an expression cannot show that the load above only rises, since its square does not. So the function first tries the expression on 1,024 sets of positive numbers, and reads the text only if those show both directions, or neither.

**Cost.** A study with return periods needs the key for each field of an unusual name.

**Tests.** `test_worse_ends.py`, and `test_marked_arrivals.py`.
