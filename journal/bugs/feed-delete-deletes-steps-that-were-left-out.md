# `quorra feed --delete` deleted steps that it had left out

**How it showed.** Without a command, `--field 'depth=out-*.vtu:H@1:' --delete` removed `out-0.vtu`, whose values were nowhere else.

**Found by.** A tester of the clients.

**Cause.** A file that had been read was taken for one that had been sent.

**Fix.** Without a command, a file is deleted only if some field took all of its steps. Its pieces and arrays stay with it.

**Cost.** None.

**Test.** `test_delete_without_a_command_spares_the_steps_that_were_left_out`, in `tests/system/test_feed_mistakes.py`.
