# A look at `D.old` took the restored study's data

**How it showed.** After the guide's restore, one `quorra export --dir D.old` made `D` refuse its own `--data-dir`, as belonging to another copy.

**Found by.** A tester of the operator's tools.

**Cause.** The data that was put back bears the old timeline until the restored study first starts, so the old directory took it for its own.

**Fix.** A rank whose study has been moved looks at the old path. If a restored descendant is there, and names the same folder, the data is left to that.

**Cost.** None.

**Test.** `test_what_was_moved_aside_does_not_take_the_restored_data`.
