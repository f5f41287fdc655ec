# Undecoded unsigned bytes were sent as signed

**How it showed.** An h5py dataset with `_Unsigned = "true"` gave -56 for 200.

**Found by.** A model-run test of the clients and connectors.

**Cause.** Python's `send` looked only for packing and fill values.

**Fix.** It honours the attribute, as the feed does.

**Test.** `test_undecoded_unsigned_bytes_are_sent_as_unsigned` in `tests/reported/test_fed_meanings.py`.
