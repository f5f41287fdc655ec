# The runs share the user's git repository

**How it showed.** A script ran `git checkout raised`. The first run moved the user's own `HEAD`, so for later runs git did nothing, and they counted with the wrong design. And `git describe --dirty` called a clean checkout dirty.

**Found by.** Model-run tests of ordinary projects.

**Cause.** `.git` was a link to the original, and git took dead ends for changed files.

**Mend.** If the command or a script has the word `git`, each attempt gets its own `HEAD`, index, references and settings, and borrows the objects. Its index passes over the files that it has no plain copy of, unless the user has changed them. That costs a few calls of git for each attempt, and a run's commits go with its tree. A `git` on the job's `PATH` that put questions to the user's checkout came first, but could not mend `checkout`. Submodules' own folders are treated alike only where the tree has them.

**Test.** `test_a_run_checks_a_branch_out_for_itself` and `test_a_checkout_is_as_clean_for_its_runs_as_it_is_by_hand`.
