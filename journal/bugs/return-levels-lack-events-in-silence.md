# Return levels lack events, and no file says so

**How it shows.** An event is added to the table, and `runs.count` is forgotten. The study ends as a success, with a 100-year depth of 1.73 m for 2.93 m. An interrupted study, or one with a withdrawn event, is as silent.

**Found by.** A model's test of 0.6.0.

**Cause.** The sentence about the missing rate was printed on the exporter's terminal, for some formats, and was no part of the maps' `warning`.

**Fix.** `study::caveats` makes it, with the other caveats, so it is in every answer of the API, the dataset and every file, and at the top of the report. A count that leaves out an event with a rate is refused
until the file has `weights.partial = true`. A study that has begun is asked only if an edit leaves out more than before, so stored studies go on.

**Cost.** One pass over the rates for each answer of a study with `return_periods`. It was not timed.

**Test.** `test_missing_events.py`.
