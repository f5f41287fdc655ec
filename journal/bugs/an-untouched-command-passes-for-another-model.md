# An untouched command passed for another model

**How it showed.** One host changed `runs.command`, with `--same-model`. Another's untouched file was then refused by `up` and `run`. Adding `--same-model`, as the refusal advised, recorded the old command as the model, and neither host could launch.

**Found by.** A model-run test of [edits](../edits.md) on hosts with their own files.

**Cause.** The model was taken from the file as it was given, but the runs from that file together with the other host's edit.

**Fix.** A study that has begun has its model checked after the two are merged.

**Test.** `test_an_untouched_command_is_no_change_of_the_model`.
