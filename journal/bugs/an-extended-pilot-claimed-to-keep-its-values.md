# An extended pilot said that it kept its values

**How it showed.** A pilot of 50 runs was extended to 160. Its bounds were no longer tight, but `stated_error` still said "A study this small keeps its values".

**Cause.** That sentence depended only on the run count with which the study began.

**Fix.** It is left out once more runs have counted. Until then, it says that it ends with an extension, and no longer sounds like `keep_values`.

**Test.** `DoesNotCallAPilotExactOnceItHasBeenExtended` in `tests/unit/study/statement_test.cpp`.
