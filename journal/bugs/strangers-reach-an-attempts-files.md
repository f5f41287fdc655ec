# Another user reaches an attempt's files

**How it showed.** Below a common or sticky folder, a stranger had their script run as the owner, withheld an input, had a file replaced, stalled the launcher with a pipe, read a private file's stand-in, and was handed a result. A group that could only read a folder could write its lists.

**Found by.** A model-run test of the guards against other users.

**Cause.** Links in a work directory had full paths. Lists of any owner were believed, and an entry that was absent for an instant was trusted. Stand-ins and lists took their modes from their originals.

**Mend.** A guarded tree has only relative links to itself. A list is judged by its descriptor, and an entry by the look that found it. Stand-ins are private, each user has their own lists, and a stranger's folder is a name that is taken.

**Test.** Each report's own, in `tests/reported/test_guards.py`.
