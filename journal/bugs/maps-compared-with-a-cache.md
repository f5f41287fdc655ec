# Old maps pass for current after an edit on another host

**How it showed.** `quorra.open` gave a stopped study's maps with a run that another host had withdrawn. So it did after a forced restore.

**Found by.** A model-run test of the operator's tools.

**Cause.** `maps.nc` was compared with the directory's cache of the definition.

**Mend.** It is compared with the definition in the ranks' ledger.

**Test.** The two that begin `test_open_leaves_out_a`, in `tests/reported/test_operator.py`.
