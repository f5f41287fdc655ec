# Runs that go wrong

This was written afterwards, from the commits and the code. They record no measurements, and no other designs.

**The problem.** A user's trial showed the same bad input being tried five times. A run whose time step had collapsed could be neither
seen nor stopped. Following the OpenFOAM guide left 420 MB of work directories for 60 tiny runs.

**The same mistake twice.** A run is given up when the library has refused two of its attempts for the same reason, word for word. The
reason names the step and the cell, so a NaN that appears elsewhere is tried again. The rule is part of applying the ledger, so every
leader and launcher comes to the same verdict. It at once caught the audit, which planted its NaN in the same cell at every attempt
and then required the run to count. The audit now moves it.

**Slow runs are only pointed out.** One is named once it has taken three times the median of the last 101. The spillway's run times vary by 30%,
so hardly one honest run in 4,000 is named. None is ended for it, since the slow runs are often the large floods.

**Cancelling a run that is only waiting** opens an attempt that never starts, and ends it. Launchers then hear of it as they
hear of any other end.
