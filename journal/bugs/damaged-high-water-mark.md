# A damaged high-water mark stopped the study, and blamed the ranks

**How it showed.** One digit in `witness/` changed. The study would not start, and said that every rank's directory was
an old copy.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The mark had no checksum.

**Fix.** It has one. A damaged file shows only that the study has begun. The other coordinators' files still count, and
its own coordinator writes it afresh.

**Cost.** The files have a new format.

**Test.** `Directory.ADamagedHighWaterMarkNeitherRaisesNorHidesTheOthers`.
