# The status advised a remedy for a full host that was not enough

**How it showed.** The disk of a study's only host filled, and the status said to add a rank on a new host. With ranks on one new host, still no run was acknowledged, and the status gave the same advice.

**Found by.** A tester of the core.

**Cause.** The wait is right: once a study has two hosts, no run is acknowledged on one alone, unless the other is drained. The message left that out.

**Fix.** The message says that two hosts need room, and names the two remedies: a third host, or a drain of the full one.

**Cost.** None.

**Test.** `ShortDisks.StatusSaysWhatFreesAFullHostThatHasBeenGivenASecond`, which also tries both.
