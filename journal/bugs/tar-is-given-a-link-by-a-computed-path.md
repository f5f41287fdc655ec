# `tar` was given a link by a computed path

**How it showed.** With `links = ["../rain"]`, the script `kind=rain; tar cf - ../$kind` archived a link, and the run counted without the files.

**Cause.** The script spells the folder's last name and not its path. So [the copy had the last name](a-listed-folder-is-a-link-at-its-own-path.md), and the path that works by hand was the link.

**Mend.** If the scripts make archives, that path is now a dead end, like any other place that they do not spell. Once a run has tried it, each name has a copy of its own. Two copies from the start would refuse a script that writes in `rain` and never uses the other name.
On a file system that does not record the reading of a link, this falls under [the limit of all computed places](../../docs/guide/run-files.md#inputs-outside-the-study-files-folder).

**Test.** `test_a_listed_folder_outside_the_project_is_no_link_to_pass_over`, in `tests/system/test_ordinary_files.py`.

**The boundary.** The last name does not exist by hand, and is there because 0.5.0 promised it. `tar cf x *` meets it and wants no folder there, while `tar cf x $computed` wants the folder. `tar` gets the same word from both, and makes the same calls.
A copy, or a dead end that leads to one, would put a whole folder in the first script's archive, and refuse its run if it also writes there. So the name stays a link unless a script spells it.
`test_tar_gets_a_listed_folders_files_or_the_run_does_not_count`, in `tests/system/test_boundaries.py`, shows it, as an expected failure.
