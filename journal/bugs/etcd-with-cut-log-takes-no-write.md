# One zeroed sector in a sole etcd member's log stopped the study

**How it showed.** After a restart the member said that it served, but no coordinator could be elected, and `quorra up` gave up. Deleting etcd's data cured it, and nothing said so.

**Found by.** A tester of the core.

**Cause.** etcd takes a zeroed sector for a torn write, and cuts its log there. Its database is then ahead of the log, and no write is answered until the log has grown back.
The manager judged the member only by its having a leader.

**Fix.** A member that is restarted on its data serves only once it has taken a write. If it has had a leader for 5 s and has taken none, it is wiped, and refilled from the ranks.

**Cost.** One more write at such a restart. A member whose disk stalls just then is wiped needlessly.

**Test.** `SoleManager.BeginsAfreshIfItsLogHasFallenBehindItsDatabase`.
