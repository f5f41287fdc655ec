# `quorra down` succeeded though it had told nobody, and the study ran on

**How it showed.** Hosts had their own directories. While n01 was stopped, two more joined, and the two that it knew of were stopped.
`quorra down` on n01 said that the study was stopped, and exited with 0.

**Found by.** A developer, reading, and then a test.

**Cause.** A host that refuses the call runs nothing, but cannot say which others do, and will start again when it boots.
[That was only a warning](down-succeeds-though-host-would-boot.md), partly because a repeated `down` could not tell such a host from one that had had the order.

**Fix.** A stop notes in the roster which hosts it tells, and the note travels with the order. It holds until the host's supervisor is heard of again.
`down` exits with 1 if a host with its own directory has neither answered nor such a note.

A host that was itself stopped for a whole start and stop of the others cannot know of those, and trusts its notes.

**Cost.** A new item of the roster. After such a host has crashed or rebooted, `down` exits with 1 until that has been booted and told, or drained.
Giving the command there makes it safe to boot, but no other host can learn of that.

**Test.** `test_down_fails_on_a_host_that_knows_none_of_those_that_run` and `test_down_may_be_repeated_on_any_host_that_was_told`.
`test_down_names_a_host_whose_boot_line_would_undo_it` required success on a host that had told nobody, and now requires failure. So do four tests that stop a study
with such a host on their way.
