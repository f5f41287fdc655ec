# A worktree among the inputs leads the runs to the user's repository

**How it showed.** Each run did `git -C case checkout raised`, where `case` was a worktree. The first moved the user's HEAD, so the second changed no file, and counted with the wrong levee. In a submodule, `git describe` failed.

**Found by.** A model-run test of [the runs' own repositories](the-runs-share-the-users-repository.md).

**Cause.** In a named folder, `.git` was copied. There it is a file with the repository's path.

**Mend.** Such a file is never copied, so it gets a repository of the attempt's own, at the same cost as any other.

**Test.** `test_so_does_one_whose_repository_is_elsewhere`.
