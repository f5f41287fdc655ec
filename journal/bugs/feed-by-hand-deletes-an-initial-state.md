# `quorra feed --delete` removed a solver's starting states

**How it showed.** A solver read `out-0.h5`, a year old, and wrote the later steps. Fed afterwards, all of `out-*.h5` were deleted. After a first fix, a solver that began from `out-0.h5` and `out-1.h5` still lost the second.

**Found by.** A model-run test of [what may be deleted](../feed-deletion.md), and then a model's test of 0.6.0.

**Cause.** Without a command, the feed did not see who wrote the files, so it guessed.

**What failed.** The first fix spared the first file of a series, and all before a pause in the files' times. But an input that was written at the pace of the output is a step by every sign that a file has.

**Fix.** A feed without a command deletes only what the launcher's attempt wrote, or what the user names with `--outputs`. It says what it has left, and names that option. The guesses from pauses and from names are gone.
An archive that the launcher only feeds is not the attempt's output either.

**Cost.** A script that feeds by hand with `--delete` frees no space until it has `--outputs`.

**Test.** `test_by_hand_only_the_files_that_the_user_names_are_deleted`, in `tests/system/test_feed_deletion.py`.
