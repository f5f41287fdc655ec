# A snapshot whose copies were all damaged gave 503 without end

**How it showed.** Its reader was told to ask again, where the guarantees promise a 410.

**Found by.** It was a stated known issue.

**Cause.** A rank calls a damaged file only unavailable, since it [may have been misread](a-read-error-outlasts-its-fault.md). But nothing replaces the files of an epoch from before the last checkpoint.

**Fix.** The rank says that this is the case. The coordinator asks again for the usual 8 s, and answers 410 if every holder still says so, or has let the epoch go.

**Cost.** A longer misreading of every copy gives a 410 too, though the epoch can be read again afterwards.

**Test.** `Gathering.EpochIsGoneIfEveryCopyOfItStaysDamaged`.
