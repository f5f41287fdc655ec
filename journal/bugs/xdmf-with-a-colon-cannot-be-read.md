# An XDMF export with a colon in its name could not be read

**How it showed.** `flood-12:30.xmf` was written, and VTK's reader aborted on it.

**Found by.** A model's reading of the exports' code.

**Cause.** A description names its arrays as `NAME.h5:/path`, which readers cut at the first colon.

**Fix.** Such a name is refused before the work begins.

**Test.** `test_an_xdmf_export_can_be_read_or_is_refused`, in `tests/reported/test_reading.py`.
