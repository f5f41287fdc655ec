# `quorra down` did not say that a host's boot line would start it again

**How it showed.** A host with its own directory had rebooted, and not yet run `quorra boot`. It did so during the backup.

**Found by.** A tester of the operator's tools.

**Cause.** A host whose ports were closed counted as stopped, though nobody was left to tell it.

**Fix.** `down` names such hosts, and says to give the command there too. No more is possible. When such a host boots, it has the same disk, and hears the
same silence, as after a power cut, from which it must resume. We first made `down` fail, but that failed every stop of a study with a dead host, whose nodes had all ended.
[It now fails after all](down-succeeds-though-no-host-was-told.md), unless the host was told before.

**Cost.** One more call to each host. A repeated `down` names hosts that were told the first time.

**Test.** `test_down_names_a_host_whose_boot_line_would_undo_it`.
