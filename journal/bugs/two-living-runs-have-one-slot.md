# Two living runs had one slot

**Found by:** a model-run test of the launcher.

**How it showed.** Each run worked in `scratch-$QUORRA_SLOT`, and removed that after `finish`. The next run had the slot by then, lost its input, and counted with 0.

**Cause.** The local scheduler freed a slot when its run had sent the last step. `overlap` was turned off only where Quorra could see that slots were used, and it cannot see a variable being read.

**Fix.** A job holds its slot until its last process has gone, as a packed one already did. So with `overlap`, slots may reach twice `concurrency`, and runs no longer overlap on one GPU.

**Test:** `test_no_two_living_runs_have_one_slot`, in `tests/reported/test_launcher.py`.
