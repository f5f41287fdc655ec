# A refused edit drained a rank, or overwrote the user's table

**How it showed.** A host that had missed an edit started with fewer `ranks`. Its file was refused, but a rank had retired. And rows that were added to the directory's own `design.csv` were gone after a refusal.

**Found by.** Model-run tests of the known issues, and of the operator's tools.

**Cause.** A start chose the ranks to leave before the ledger had answered. An edited copy that was given to a start still counted as Quorra's.

**Fix.** Ranks are drained once the ledger has accepted the file. A copy that the user has edited is theirs.

Ranks that a refused edit had added stayed, too. They must start first, since the ledger may need their memory to serve, or to accept more runs. So the command now drains them again, and waits for that.
That left them after `up --no-wait`, and after a refusal of the model, which also kept the edit's start keys. Now the proposal lists its new ranks, and one function, `withdraw`, ends every proposal, for a command or a supervisor.
If a leader answers, it judges a changed model before any rank starts. `test_no_other_refusal_leaves_an_added_rank` shows both.

**Test.** `test_a_refused_edit_adds_no_rank`, the tests of refused drains in `tests/reported/test_resource_settings.py`, and `test_a_refused_edit_leaves_the_users_table_alone`.
