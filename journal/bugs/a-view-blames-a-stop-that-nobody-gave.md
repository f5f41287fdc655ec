# `quorra view` blamed a `quorra down` that nobody had given

**How it showed.** A `quorra run` on a host with its own directory took a view's servers over. When it ended, the view said that the study was stopped by `quorra down`.

**Found by.** A model-run test of the operator's tools.

**Cause.** A view gave way only to a lock in its own directory.

**Fix.** It also gives way once the roster says that the servers are another command's.

**Cost.** None.

**Test.** `test_a_view_gives_way_to_a_run_on_another_host`.
