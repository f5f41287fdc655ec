# An import or a `Study` undid edits of the study, and forgot how it was made

**How it showed.** A run that had been withdrawn with `quorra reweight` was back in the maps after the next import or `map`, and so was a rate that had been corrected.
Correcting a rate in a `Study`'s samples counted that event twice. `import --from` forgot `low_is_worse`, so return levels came from the safe side. A study with its own runs forgot `--field`, so a later import mapped centimetres as metres.

**Found by.** A model's test of 0.6.0.

**Cause.** Both kept a second definition of the study, and wrote it over the published one each time.

**Fix.** The hidden command `quorra merge-edit` takes the published study, and applies only the keys that have changed since they were last given, by the merge that hosts' study files go through. The table's cells follow the same rule.
An edit of `[weights]` that would undo another is refused. A sample is known without its weights. `--field` is recorded for every study, and asked for once two have been used.

**Not taken.** Never passing a weight to the function. Scripts whose function names the rate would stop working, so it is passed then, and a correction needs `same_model=True`.

**Limit.** A study of 0.6.0 that has its own runs has no record of its `--field`, so its next import without one only warns.

**Cost.** One more short process for each change of the table.

**Tests.** `tests/system/test_import_agreement.py`, and `test_a_corrected_rate_and_a_withdrawal_change_no_run` in `tests/system/test_python_models.py`.
