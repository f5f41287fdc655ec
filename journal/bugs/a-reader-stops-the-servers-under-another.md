# A reader stops the servers under another

**How it showed.** Of two exports of a stopped study, the second failed when the first ended.

**Found by.** A model-run test of a newcomer's first steps.

**Cause.** The second found servers running, and nothing told the first that it used them.

**Fix.** Each reader holds a shared lock, `locks/readers`. The one that started the servers stops them once it has that lock to itself, or `quorra run` is waiting. A second Ctrl-C ends it at once.

**Test.** `test_shared_starts.py`.
