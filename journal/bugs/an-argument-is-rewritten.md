# A file in the command reaches the solver under another name

**How it showed.** A script chose its roughness by the name `summer.csv`, and counted 101 for 201. A Fortran solver with 80 characters for a name failed every run.

**Found by.** A model-run test of ordinary use.

**Cause.** The launcher replaced each argument that named a file by its full path in the attempt's tree.

**Mend.** Arguments stay as typed, since the tree has the project's shape. An absolute path is still led to its copy, and the first script keeps its full path. Without that, a script that took `dirname` of its `$0` twice, and had worked, counted with no inputs. A name in `links` that leads nowhere, such as `*.dat`, now gets an error that says so.

**Test.** In `tests/system/test_private_copies.py`: `test_a_file_in_the_command_keeps_its_spelling` and `test_a_wildcard_in_links_is_explained`.

**Cost and limits.** A script that changes folder and then opens `$1` fails as it does by hand. Three unit tests had such scripts, and now have ones that work by hand.
