# A signal handler could write to a closed descriptor

**How it showed.** As a data race when the launcher ended. No harm was seen, but eight bytes could have gone into whichever file was opened next.

**Found by.** ThreadSanitizer, on real processes.

**Cause.** `SIGCHLD` may be handled on any thread, and removing its handler does not wait for one that has begun.

**Fix.** The descriptor is never closed.

**Cost.** None.

**Test.** `ChildBell.NoFileIsEverGivenItsDescriptor`.
