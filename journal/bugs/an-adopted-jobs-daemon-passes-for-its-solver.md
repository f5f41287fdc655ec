# An adopted job's daemon passes for its solver

**How it showed.** After a restart of the launcher, a job that left an idle daemon was killed a minute later, and its whole files were not collected. A monitor that wrote to the log kept the study waiting, for up to an hour.

**Found by.** A model-run test of the fixes to runs' and jobs' endings.

**Cause.** Only the end of the launcher's own child showed that a command had ended. Nor was an adopted job's log known, so it passed for an open output.

**Mend.** An adopted job's command has ended once none of its processes' sessions has a leader, and its log is known by name. For a daemon that leads a session of its own, the watcher's mark shows it.

An idle daemon also held its job for the whole of a set `exit_timeout`, and now has 10 s. A script that leaves `sleep 300; cp ...` behind must therefore wait for it. A monitor kept all its job's results back. Now only the files stay that were open at the kill, or were written after the command had ended.

**Test.** `test_a_restarted_launcher_tells_an_idle_daemon_from_its_solver`, and the next, in `tests/reported/test_job_endings.py`; `test_a_monitor_keeps_only_its_own_file_back`.
