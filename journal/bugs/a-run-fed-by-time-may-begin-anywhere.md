# A run that was fed `@times` could begin at any time

**How it showed.** With `keep = false` and a clock that began at hour 4,800, a solver that stopped after 2 of 10 hours counted. An ANUGA run with
`starttime = 600` was mapped 600 s early.

**Found by.** A model-run test of solvers' files and tables, and one that followed the guide as a newcomer would.

**Cause.** `@times` skipped every check of times but that of the last. The attribute from which the times count was not read.

**Fix.** The first time must be within half a step of the study's first, or before it. Times that begin before the start that their file states count
from that start.

**Test.** `test_a_wrong_file_is_refused_through_every_option`, in `tests/system/test_feed_every_way.py`.
