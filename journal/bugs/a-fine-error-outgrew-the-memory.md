# With a far too fine error, ranks outgrew the plan's most memory

**How it shows.** A tiny study has an `absolute_error` of a millionth of its values' spread. Its ranks' memory grows with the runs, and from about run 7,500 the kernel kills them again and again.

**Found by.** A model's test of 0.6.0.

**Cause.** With such an error each series takes about 3 bytes for every run. A count held one strip's summaries for a whole chain of steps, about six times over. Most of those copies were `thread_local` and never shrank, so every thread that had ever counted kept its own, and four counts ran at once. The plan allowed each 100 MB.

**Fix.** The checkpoint's table says how large each summary is, and that now decides how they are counted and read:

- Steps are taken together only while their summaries come to 8 MiB.
- A single summary that is larger waits for its turn, so one thread of a rank works on such a one at a time.
- Scratch is freed once it has outgrown the usual size. So is that of a fold, after a large run.

One strip's summary at one step cannot be divided, since it has one checksum. So the plan allows for eleven copies of the largest that `expected_range` implies, or nine with one thread, if that is more than it allowed before.

**What remains.** The bound for such a summary rests on the range. If that is false, the plan still holds while a summary is under 33 MB with one thread, or 72 MB with four. That is calculated, and is about 10,000 or 24,000 runs that all lie in different bins. To need no range at all, a summary would have to be stored in blocks of cells, which is a new format.

**Cost.** Only where a chain's summaries exceed 8 MiB: the log's codes are then decoded once for each group of steps, and large summaries are not counted side by side.

**Test.** `FineError.LargeSummariesAreCountedAndReadRightly…`, and `BinnedPlan.TheMemoryAllowsForTheSummariesOfAFineError`.
