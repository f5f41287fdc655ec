# A listed folder is a link at its own path

**How it showed.** With `links = ["../../../rain"]`, `find ../../../rain -name '*.dat'` found nothing, and the run counted.

**Cause.** What is listed from outside the project has two names: its own path, and its last name in the work directory. The copy always had the second, and the first was a symbolic link, which `find`, `tar` and `gunzip` pass over.

**Mend.** The copy now has the path that works by hand, unless the scripts have the last name and no way up to the other. A template always has its last name. The job's `find` follows whichever name is the link.
Two copies would be worse, since a write to one would not reach the other.

**Test.** `test_a_listed_folder_outside_the_project_is_no_link_to_pass_over`, in `tests/system/test_ordinary_files.py`.

**Limit.** A script that uses both names, or a template's own path, can still give the link to another program that passes over it, such as `tar`.
