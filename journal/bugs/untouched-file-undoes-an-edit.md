# A start with an untouched file undid another host's edit

**How it showed.** One host withdrew a run and raised `replicas`. On another, `quorra up` or `run` with its old file put both back, and printed nothing. So did a file with only a new comment, `quorra reweight` with another withdrawal, and the boot of a host whose waiting edit had since been made and taken back.

**Found by.** Model-run tests of the operator's tools, and an audit.

**Cause.** A file was compared with the cache, which is renewed unseen. A waiting edit named only a text, which can come back.

**Fix.** [An edit is the difference from the file that was last given](../edits.md), and names the revision that it may replace.

**Test.** `test_random_edits_starts_and_stops_leave_what_their_users_meant`, and the others of `tests/system/test_edits.py`.
