# `quorra feed --delete` deleted a file's unsent steps if another field took all of its own

**How it showed.** Without a command, `--field depth=out.h5@last --field peak=out.h5 --delete` removed `out.h5`, with the earlier steps of
`depth`.

**Found by.** A tester who tried to break [the earlier fix](feed-delete-deletes-steps-that-were-left-out.md).

**Cause.** One field that took all its steps was enough to condemn the file, and each pattern decided alone.

**Fix.** A file stays if any array that a field names has a step there that was not sent, whichever pattern matched it.

**Cost.** None.

**Test.** `test_delete_spares_a_file_of_which_any_field_left_steps_out`, in `tests/system/test_feed_mistakes.py`. A tester showed the same for the components of one array:
`test_delete_spares_a_file_of_which_one_component_was_left_out`.
