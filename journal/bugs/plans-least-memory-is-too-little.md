# The plan's least memory was too little

**How it showed.** Two ranks on a machine just above the least memory took 16% more than it had, with no fault.

**Found by.** The independent review of 0.3.0, in its review of large studies.

**Cause.** There were three sums: one for the least memory and the start, one for the most memory, and one for `quorra extend`. The first left out records, lingering shards and the program.
All left out TLS links, arriving handoffs and the records of kept values. On a large machine a rank also gave its records a far larger budget than the plan showed.

**Fix.** `study::MemoryPlan` is the only sum, and ranks divide their memory by it too, afresh after an extension. The fixed allowances shrink with a small study, and a rank has
fewer threads if memory is short, so small machines are not refused. A rank that nears its part gives back what it has freed.

**Cost.** Lockgate's least memory rose from 30.9 to 36.4 GB a rank. Epochs of whole values may be shorter on large machines.

**Test.** `test_a_study_that_is_accepted_fits_in_its_machine`, which had stopped failing with `error`, and now also runs without;
`test_a_rank_stays_within_the_plans_most_memory`, `test_an_extension_is_accepted_just_if_a_start_would_be` and `memory_test.cpp`.
