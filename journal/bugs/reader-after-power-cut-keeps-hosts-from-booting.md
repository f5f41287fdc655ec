# A reader after a power cut kept the hosts from booting

**How it showed.** `quorra runs` was given while every host was off. `quorra boot` then said that the study had been
stopped.

**Found by.** Not recorded.

**Cause.** A reader that had started servers ended as `quorra down` does.

**Fix.** The mode records that the study was up. Such a reader stops only its own host and puts the mode back. So does a
boot, if the reader is still at work or was killed.

**Cost.** The mode has the new member `was_up`.

**Test.** `test_a_reader_after_a_power_cut_lets_the_host_boot` in
[test_resuming.py](../../tests/audit/test_resuming.py).
