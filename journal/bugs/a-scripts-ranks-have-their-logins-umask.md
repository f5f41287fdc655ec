# The ranks of a packed script had their login's umask

**Found by:** a reading of the launcher.

**How it showed.** With `script = true`, ranks that were started through a login wrote files that all could change. `quorra-rank.sh` and `quorra-nodes` also took their modes from the launcher's umask.

**Cause.** `$QUORRA_LAUNCH` started the solver directly, without the script that sets the umask.

**Fix.** It ends with that script. If the script's path has a space, or strangers could change where it leads, its text is given in place of the path. Both files have mode 600.

**Cost.** The word after `$QUORRA_LAUNCH` must be the program, as the guide has it. Options go in `runs.packed.options`. Where it holds the script's text, it cannot be pasted into a line for another shell.

**Test:** `test_a_scripts_ranks_get_their_umask_and_gpus_whatever_their_login_has` in `tests/system/test_packing.py`.
