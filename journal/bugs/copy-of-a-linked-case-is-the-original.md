# A run's copy of its case was the original

**How it showed.** With `sh -c "cp -r case run-{run} && cd run-{run} && sed -i ..."`, the first run edited the user's own case, and all the
others counted with its parameter.

**Found by.** A tester who tried to break [the fix for shared inputs](runs-share-an-input-that-their-command-writes.md).

**Cause.** The launcher links a folder that the command names, and `cp -r` copies a link as a link.

**First fix.** A line that copies such a link with `cp` or `rsync` is refused, and so is one that has `sed -i` inside it. The message offers
`{home}/case` and `templates`.

**Its cost.** A line that only reads its copy must be changed too. A shell script that the command names is read for such a copy too,
with its arguments. One in another language, or that reaches the name by a longer way, is left to [a later check](script-rewrites-a-shared-input.md).

A tester of the first mend found that it refused `cp -r "$1"/* .`, whose copy is a true one (`test_a_script_may_copy_what_is_in_a_linked_case`).
That mend stopped reading a script at `pushd`, took any word "shift" for the command, and no longer linked the folder of `"case"/*.dat`
(`AQuotedFolderIsBroughtThoughAWildcardFollowsIt`). A further tester found these, and they are mended too.

**Fix.** [Each attempt now has its own copies](../work-directories.md), which replaces all of that.

**Test.** `WhateverAShellLineDoesToItsInputsIsItsOwn` and the next, in `tests/unit/launcher/files/mirror_test.cpp`.
