# One damaged bit in one host's roster spread to every host

**How it showed.** `max = 2` became `max = 3` in one host's `roster/study`. Within seconds every host had that text, and
exports gave wrong parameters.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Items had no checksum, and at equal versions the greater text wins.

**Fix.** Each item is sealed with a checksum that covers its key. One that fails is read from its spare, or else is
named and left out, so that gossip brings the sound one back. Invitations carry the roster too, and are sealed likewise.

**Cost.** A new format. Each item is written twice, the second time without a sync, and a process reads both folders
when it opens the roster. Items can no longer be edited by hand.

**Test.** `test_one_hosts_damaged_roster_does_not_change_the_study`, `test_a_damaged_invitation_is_refused`, and
`ReplicatedMap.NoDamageToOneFileChangesAnItem`. The test of an archive on another machine edited the roster by hand, and
now uses a second machine.
