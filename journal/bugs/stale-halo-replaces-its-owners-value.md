# With `--ids`, a stale halo replaced its owner's value

**How it showed.** Pieces held unmarked halo cells with old values. The run counted with those along the partitions'
edges.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The first row with each id was kept.

**Fix.** Rows that share an id must agree to six digits. `--ids` was also ignored by the other formats: XDMF now honours
it, and NetCDF and HDF5 refuse ids that are out of order.

**Test.** `test_a_stale_halo_does_not_replace_the_owners_value`, in `tests/system/test_feed_mistakes.py`.
`tests/system/test_feed_formats.py` has the other cases.
