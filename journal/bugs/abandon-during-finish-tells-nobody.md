# An attempt that a signal handler abandoned during `finish` stayed open

**How it showed.** It held its run's place until it fell silent. From Python it could even count, after a plain `QuorraError`.

**Found by.** A tester who tried to break [the mend for handlers](abandon-in-signal-handler-crashes-c.md), and a tester of the clients.

**Cause.** The interrupted call ended the attempt locally, so the abandonment then had nothing to do.

**Fix.** The first rank tells the leader before the call returns. Python raises `OutcomeUnknown`, since the run may have counted first.

**Cost.** The call may take a few seconds longer to fail.

**Test.** `test_an_attempt_that_a_handler_abandons_during_finish_is_ended`.
