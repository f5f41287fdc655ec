# The feed refused a shell's jobs that each used `mktemp`, and a pool with one task

**How it showed.** Without a command, it refused every run of `for ...; do (at=$(mktemp -d); ...) & done`, and of a script that did the same
and was started several times from one folder. It also refused the only run of a forked pool.

**Found by.** A tester who tried to break the feed's checks.

**Cause.** Any twin of the feed's shell in the same folder, and any worker of its pool, was taken for a run that could write the file.

**Fix.** A twin lacks the folder if that was made below the shell that started both: by a script that was not told its name, or by a job of
a script that calls `mktemp` only in its jobs. That is read from the script's text, since no clock can tell which side of a fork `mktemp`
was on. A worker that has never read or written is no rival for a file that is newer than it.

**Cost.** Three sound cases still need `--own-files`, because each leaves just what the mistake does: a folder that the shell makes before
it forks the job; a pool's only folder, if it was filled before the pool began; and the right run after a feed with a mistaken `QUORRA_RUN`.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
