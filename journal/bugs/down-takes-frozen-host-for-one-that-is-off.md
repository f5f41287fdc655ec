# `quorra down` took a frozen host for one that is off

**How it showed.** A host that shared the directory was frozen and out of reach, and its locks could not be seen. `down` said that the
study was stopped.

**Found by.** Not recorded.

**Cause.** A heartbeat that had ceased was taken for a stop, unless a port accepted a call.

**Fix.** Nothing tells the two apart, so `down` no longer guesses, as it never did for a host with its own directory. A host has
stopped if its supervisor let go of its lock, if its machine refuses the call, or if it is this machine. A lock's file now names the
machine in a way that outlasts a reboot, and keeps that name when it is found silent.

**Cost.** After a host has lost power, `down` exits with 1 until it is back, drained, or its nodes have been started elsewhere. So it
does for a study on loopback that was killed on another machine.

**Test.** `test_down_fails_while_another_machine_is_frozen_and_out_of_reach`. Two older tests ended by switching a host off, and
expected success. They now switch it on again first.
