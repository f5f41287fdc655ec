# Short lists of a wide table outgrew the budget for answers

**How it showed.** 500 unread lists of 1,000 runs, with 2,880 columns, grew the leader by over 2 GiB.

**Found by.** A model-run test of the guards.

**Cause.** A list was short by its rows alone, and short lists have no budget.

**Fix.** A list is also long if its parameters take 800 kB. That holds for the manifest's too, where 20 parameters were assumed.

**Test.** `test_a_viewers_short_lists_stay_within_the_budget_for_answers`.

**Cost.** Such lists take turns. The width is that of the table with which the coordinator started.
