# `quorra run` starts a host again that `quorra down --host` has stopped

**How it showed.** Under `quorra run --hosts`, `quorra down --host n02` said that the host's nodes were stopped, and exited with 0. Within seconds they were running again.

**Found by.** A tester of the operator's tools.

**Cause.** `quorra run` restarts the supervisor of each of its hosts that has not been drained. The stop of one host leaves no order, so it looks like a crash.

**Fix.** `quorra run` lists its hosts in the roster, with its process, and `quorra down --host` refuses those while that process has the study. A host that joined by itself can still be stopped.
An order that only a boot takes back would have let the host stay down, but it is new state that every kind of start would have to heed.

**Cost.** Such a host must be drained instead. Under `quorra view` or `export` of a stopped study, the command only warns.

**Test.** `test_down_stops_no_host_that_the_run_would_start_again`.
