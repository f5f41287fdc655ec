# `quorra restore` deleted the invitation that it was given

**How it showed.** With the invitation copied to `D/invitation`, the command removed it halfway, and failed because it
was missing.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** A new timeline removed that entry, whatever it was.

**Fix.** It is removed only if it is an invitation, and not the one that was given.

**Test.** `test_restore_keeps_the_invitation_that_it_is_given`.
