# Allocations together started one run too many

**How it showed.** Three allocations of two slots each served a study with `concurrency = 5`. Six runs computed at once for 0.5 s. It showed in two trials of two, in which a job was cancelled and a leader killed, and not without those faults.

**Found by.** The audit, in its study `batch`.

**Cause.** Not proved. Each launcher counts the free places in its own view of the ledger, and the leader grants named claims without counting. Two claims were 20 ms apart.

**Fix.** None yet. The leader could refuse a claim that was made from a view which lacks another launcher's last.

**Cost.** None.

**Test.** None yet.
