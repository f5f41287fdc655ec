# A refused extension at a count of `stop_at` restarted the launcher for ever

**How it showed.** The servers refused the next count, as they do if it would not fit. The launcher died of that, and
`quorra run` starts again any launcher that has left no ending.

**Found by.** A tester, reading, and then a test.

**Cause.** The refusal was not caught.

**Fix.** The launcher ends the study with the servers' reason. `quorra run` writes the maps so far, and fails. The same
command goes on once there is room.

**Cost.** None.

**Test.** `StopAt.ARefusedExtensionEndsTheLaunchingAndSaysWhy`.
