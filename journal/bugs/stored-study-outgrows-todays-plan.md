# A study of 0.4.0 was refused, or stopped, on the memory that it had

**How it showed.** On a machine of 850 MB, where 0.4.0 had run it, `up` and `export` asked for 964 MB. Another, with `overflow_memory = "1 MB"`, stopped for good near run 280 of 400, though either release alone finished it.

**Found by.** A model-run test of the operator's tools.

**Cause.** Today's plan was applied to studies that an earlier one had sized. Converted series keep their long keys, which counted against the budget.

**Fix.** A study from before format 9 starts if its ranks can work from disk. One that has converted series gets at least the default room for overflow, and leaves states on disk beyond it.

**Cost.** Such a study is slower while states are on disk, and an exact map may take memory beyond its plan.

**Test.** `Lockgate.AStudyFromBeforeFormat9GoesOnWithLessMemoryThanTodaysPlan`, and `ConvertedStudy.DoesNotWaitAtItsBudgetForOverflow`.
