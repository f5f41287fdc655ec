# A command was given the original of a template from another folder

**How it showed.** With `templates = ["../case"]` and `["./job.sh", "../case"]`, the script edited the user's own case, and every run counted with the first one's parameter.

**Found by.** A tester of the clients.

**Cause.** Such a template is copied under its last name, but the argument was made the path of the original.

**Fix.** An argument that lies in such a template becomes the path of the copy. A line for the shell that has the absolute path of the original is refused.

**Cost.** An argument that is to mean the original must begin with `{home}`.

**Test.** `ATemplateFromAnotherFolderIsNamedAsItIsListed`, in `tests/unit/launcher/files/work_dirs_test.cpp`.

A tester of this mend found that a line which *began* with the template's path was taken for one path, so that only its start was changed. Such a line is now refused like any other.
An argument also keeps its last slash, and a script becomes `./NAME`. The tests are `AShellLineThatBeginsWithATemplateIsNotTakenForOnePath` and `AScriptThatIsATemplateFromAnotherFolderIsNotSoughtOnThePath`.
