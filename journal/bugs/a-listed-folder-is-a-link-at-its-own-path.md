# A listed folder is a link at its own path

**How it showed.** With `links = ["../../../rain"]`, `find ../../../rain -name '*.dat'` found nothing, and the run counted.

**Cause.** What is listed from outside the project has two names: its own path, and its last name in the work directory. The copy always had the second, and the first was a symbolic link, which `find`, `tar` and `gunzip` pass over.

**Mend.** The copy now has the path that works by hand, unless the scripts have the last name and no way up to the other. A template always has its last name. The job's `find` follows whichever name is the link.

That left `tar` with a link, if the scripts used both names, or a template's own path. A folder cannot have two true names without a mount. So if the scripts spell both, and a program that passes over links, each name now has a copy of its own.
A write to one would not reach the other, so `finish` compares the two, and the study asks for one name if they differ. Two copies for every study would ask that of any script that writes in `../results`. A `tar` of our own on the `PATH` would have missed Python's `tarfile`.

**Test.** `test_a_listed_folder_outside_the_project_is_no_link_to_pass_over` and the next, in `tests/system/test_ordinary_files.py`.

**Limit.** A script that [computes the last name](tar-is-given-a-link-by-a-computed-path.md) can still give `tar` the link, and so can one whose folder has places that are not copied. The link is absolute, so an archive that the job unpacks still leads to the files.
