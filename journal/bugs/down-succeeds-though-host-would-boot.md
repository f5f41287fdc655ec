# `quorra down` succeeded though a host's boot line would start it again

**How it showed.** A host with its own directory had rebooted, and not yet run `quorra boot`. It did so during the backup.

**Found by.** A tester of the operator's tools.

**Cause.** A host whose ports were closed counted as stopped, though nobody was left to tell it.

**Fix.** `down` names such hosts, and fails. If no host at all was running, they may have been told already, so it only warns.

**Cost.** One more call to each host.

**Test.** `test_down_does_not_succeed_if_a_boot_line_would_undo_it`.
