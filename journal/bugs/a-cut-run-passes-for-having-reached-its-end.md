# A cut run passes for having reached its end

**How it showed.** A run said that it would end at 600 s, stopped at 120, and counted with too low a peak. That happened if the maps were a million seconds apart, or if the last was at 100 s. It also counted if only a second field stopped there, between two maps.

**Found by.** A model-run tester of the clients.

**Cause.** The end was judged by the maps' times, although a peak sees every send.

**Mend.** A run may miss its end by at most half of its last interval, and a thousandth of its length. An end beyond the last map holds if any derived field could show it. A field without its own end may lag by at most two of its own intervals.

**Test.** The first three, in `tests/reported/test_clients.py`.
