# A large result beside a script is deleted

**How it showed.** With `remove_work_dirs`, a result of 2 MiB was deleted. The script had found its own folder in a way that Quorra did not know.

**Cause.** A new file at the top of the work directory was spared only if a script's text showed that it finds its folder. Of the others, 1 MiB was rescued.

**Mend.** If the run uses any script or program of the user's that is no template, whatever is not rescued stays in the work directory. Large scratch files then take room, and the report says how to have them deleted.

**Test.** `test_a_large_result_beside_a_script_is_never_deleted`.
