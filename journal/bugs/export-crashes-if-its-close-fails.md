# An export crashed if its close failed

**How it showed.** Where NFS reported a spent quota at `close`, `quorra export` died of SIGSEGV, and left its draft.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** NetCDF crashes after HDF5 has failed to close a file.

**Fix.** Quorra holds its own reference to the HDF5 file, and closes that after NetCDF has let go. The failure is then
an ordinary error.

**Test.** `test_an_export_that_fails_at_its_close_does_not_crash`, in `tests/audit/test_short_disks.py`.
