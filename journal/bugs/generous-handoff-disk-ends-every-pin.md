# A generous `handoff_disk` ended every pin

**How it showed.** With 100 GB for handoffs on a disk with 46 free, a small study's only snapshot was gone in seconds.

**Found by.** A model-run test of the core.

**Cause.** A rank called itself short of disk unless all of its unused budget was free.

**Fix.** It keeps free only what it would have chosen itself, which is at most a quarter of its room. Handoffs may still take the whole budget.

**Test.** `test_a_generous_handoff_disk_does_not_cost_the_pins`.

**Cost.** None. Pins still end if others fill the disk to below that figure.
