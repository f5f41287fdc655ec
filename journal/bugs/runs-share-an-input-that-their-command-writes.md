# Runs shared an input that their command wrote

**How it showed.** The command was `sh -c "sed ... > input.dat && ./solver input.dat"`, and a trial by hand had left `input.dat` beside the study
file. It was overwritten, and 6 of 8 runs counted with another run's parameter.

**Found by.** A tester of the clients.

**Cause.** The launcher linked every file that the line names, and skipped only the one word after `>`. The shell then wrote through the link.
So did `tee`, `cp`, or a program that prepares the input.

**First fix.** A file that the line begins by replacing is left out. One that it redirects to later, or appends to, is copied. So is any other of up
to 1 MiB, but for programs and scripts, which find their neighbours through the link. A line that redirects into a linked folder, and then names that file
or its folder, is refused: to copy the folder would hide the results of a user who collects them there.

**Its cost.** Up to 1 MiB in each work directory for each such file. One that the runs are meant to share, unless `flock` is given it, must be listed in `links`.
So must one whose reader follows the link to find its neighbours.
A larger file, and one that is a whole argument, is still shared if only the program knows that it writes it. [A later check](script-rewrites-a-shared-input.md) then refuses the run.

**Fix.** [Each attempt now has its own copies](../work-directories.md), which replaces all of that.

**Test.** `WhateverAShellLineDoesToItsInputsIsItsOwn` and the next, in `tests/unit/launcher/files/mirror_test.cpp`.
