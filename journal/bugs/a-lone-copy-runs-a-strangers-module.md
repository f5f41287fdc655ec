# A lone copy of the program runs a stranger's module

**How it showed.** The program was copied to `SCRATCH/me`, where `SCRATCH` was like `/tmp`. `quorra feed` ran another user's `SCRATCH/python/numpy.py`.

**Found by.** A model-run test of the connectors.

**Cause.** The folder above the program's was taken for its installation. PROJ's database was sought in the same way, and the Python package sought the program so.

**Fix.** If that folder is sticky, its entry must belong to the folder's owner, the copy's, the user or root. If it is not, its writers could replace the copy itself.

**Cost.** None measured.

**Test.** `tests/audit/test_lone_copies.py`.
