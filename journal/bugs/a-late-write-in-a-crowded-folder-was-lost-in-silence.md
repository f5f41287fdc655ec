# A late write in a crowded outside folder was lost in silence

**How it showed.** After `finish`, a solver wrote in an unlisted folder far above the project, among hundreds of others. The write failed, and if the solver went on, nothing said so.

**Found by.** A model's audit of the project's own limits.

**Cause.** The entries of a crowded folder are names of one dead end, which `finish` cannot turn into a folder for each.

**Fix.** When the run is collected, a use of that dead end goes in the report, and later runs get a dead end for each entry. The write itself is still lost.
Opening every entry for every run would cost two inodes each, in folders that may have thousands.

**What is left.** A file system without times of access does not show the use. Nor does a crowded folder of another owner's, which has no dead ends.

**Test.** `test_a_late_write_in_a_far_folder_among_hundreds_arrives_or_is_reported`, in `tests/system/test_collection.py`.
