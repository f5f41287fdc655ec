# The feed sent the first of a VTK file's times as its last

**How it showed.** With `@last`, a file that `WriteNextTime` had written counted with its initial state.

**Found by.** A tester of the clients.

**Cause.** Every VTK file was taken to hold one step, and VTK's reader gives the first.

**Fix.** A file whose `TimeValues` has more than one entry is refused.

**Cost.** None: its later steps could never be sent.

**Test.** `test_a_vtk_file_with_several_times_is_refused`, in `tests/system/test_feed_formats.py`.
