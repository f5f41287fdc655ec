# The feed refused three sound scripts, and forgot a refusal

**How it showed.** Without a command, it refused a folder from `mktemp -d` after `cp -a case/. $folder`; a step rewritten with its
template's bytes, after `exec quorra feed`; and the runs' folders that a pool's command listed. A file that another run had been refused was
refused with an untrue reason, and accepted at the second try.

**Found by.** A tester who tried to break [the earlier fix](shared-path-passes-for-a-runs-own.md). The second try, a developer, reading.

**Cause.** An open mode was taken for proof of sharing. Only the feed's ancestors said when the script began. A pool's forks have its
command, so seemed to be other runs that had those paths. A run's own refusal replaced the note of the other's.

**Fix.** The mode does not count if the run's script asks for a name of that shape, and does not spell this one out. The feed's own process
is part of the script. Paths in a fork's command that differ only in their numbers are not common. The note is kept, and the reason is the
true one.

**Cost.** A feed with a mistaken `QUORRA_RUN` leaves just what a run that shares the path does, so the right run then needs `--own-files`.
So does a forked pool that is given one folder, or folders whose names differ in more than their numbers: each could be one that all its workers share.

**Since then.** This mend and its tests have given way to [one rule](../feed-ownership.md), which `tests/system/test_feed_ownership.py` tests.
