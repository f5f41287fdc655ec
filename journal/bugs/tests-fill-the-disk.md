# The tests filled the disk, and then failed

**Found by:** continuous integration.

**How it showed.** 58 unrelated tests failed, and 227 more could not be set up. The log has "No space left on device", a rank that found 347 MB of disk, and paths in pytest's third folder.

**Cause.** A run of the suite left 20 GB in pytest's folders, and pytest keeps those of three runs.

**Fix.** A test's files go as soon as it has passed. `scripts/test` puts every temporary file below one folder, which it removes however it ends. It refuses to begin without room.

**Test:** `tests/unit/test_leftovers.py`.
