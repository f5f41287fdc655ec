# A checkpoint's range was not checked

**How it showed.** The `codes` fuzzer loaded moments whose range was NaN, and the next fold cast that to an integer. The
`frames` fuzzer stopped at libFuzzer's limit on memory.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** `load` checked only the sizes of the moments. And a frame may rightly ask for 2 GiB.

**Fix.** A range must be finite and in order, and each escape that could widen one must be finite. `scripts/fuzz`
gives `frames` 4 GiB.

**Test.** `ForgedCheckpoint.*`.
