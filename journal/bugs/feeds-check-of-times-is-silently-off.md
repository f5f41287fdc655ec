# The feed's check of the times was silently off

**How it showed.** Runs that wrote at the wrong times counted: if the units were milliseconds or years, if each file counted from a date of
its own, or if XDMF listed the times for all its steps.

**Found by.** A tester of the clients.

**Cause.** The feed knew four units, never read a date, and looked for only one form of XDMF's `Time`.

**Fix.** It knows the study's units, dates and CF's calendars, lists and hyperslabs, and a `time` that is a scalar or is not named like its
axis. A step without a time no longer excuses the others.

**Cost.** None.

**Test.** `test_times_are_compared_in_any_units` and its neighbours, in `tests/system/test_feed_formats.py`.
