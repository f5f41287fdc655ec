# A search path leads to the originals

**How it showed.** After `export PYTHONPATH=$PWD/src`, a package that writes its deck beside itself gave runs each other's parameters, although `links` had `src`.

**Found by.** A model-run test of ordinary use.

**Cause.** Only the variables for a batch job's folder were led into the tree.

**Mend.** In the inherited search paths for commands, Python, MATLAB, Octave, Julia and Perl, a folder of which the attempt has a copy is replaced by that copy.

**Test.** In `tests/system/test_private_copies.py`: `test_a_search_path_does_not_lead_to_the_originals`, and the one after it.

**Cost and limits.** Other variables stay, since they may name a log that is shared on purpose. `pip install -e` leads to the originals, [which are watched](an-edit-of-a-package-mixes-two-models.md). Nothing is replaced where a stranger could exchange the study's directory, and so supply the code, or where its path has a colon.
