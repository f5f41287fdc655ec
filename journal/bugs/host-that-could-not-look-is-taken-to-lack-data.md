# A host that could not look was taken to lack the data

**How it showed.** One failed call, or an I/O error, made a start leave ranks with their old host, which might be gone.

**Found by.** Not recorded.

**Cause.** A host proves that it sees a folder by leaving a file there, and any failure looked like a folder that it
does not see.

**Fix.** The host also leaves its errors. Any but a missing or forbidden path stops the start before it has changed
anything. A host that leaves nothing is asked again.

**Cost.** A listed host that hangs delays the start by 60 s instead of 30.

**Test.** `test_a_host_that_could_not_look_is_not_taken_to_lack_the_data` in
[test_resuming.py](../../tests/audit/test_resuming.py).
