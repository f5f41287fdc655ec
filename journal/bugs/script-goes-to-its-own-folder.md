# A script that went to its own folder left its work directory

**How it showed.** `./Allrun` began with `cd "${0%/*}"`, and wrote `input.dat` there. Its inputs were in `templates`, but it was not, and all the runs counted with one run's parameter.

**Found by.** A tester of the clients.

**Cause.** The launcher makes a script's path absolute, so that it can find its neighbours. Its own folder is then the study file's.

**First fix.** The files there that such a script names are [checked as shared inputs are](script-rewrites-a-shared-input.md). To refuse the script itself would refuse
a sound one, which goes there only to start its solver.

**Its cost.** As for that check, whose gaps it shares.

**Fix.** [Each attempt now has its own copies](../work-directories.md), which replaces all of that.

**Test.** `AndWhateverItFindsBesideItself`, in `tests/unit/launcher/files/mirror_test.cpp`.
