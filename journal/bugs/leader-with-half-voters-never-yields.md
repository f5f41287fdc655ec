# A leader that heard half of the voters never made way

**How it showed.** The link between two of three hosts failed, and the votes moved to the first and the third. The second was then
elected. It heard two of four voters, so it could neither serve nor be voted out.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** A leader was content with half of the voters, and a standby needed more than half against it.

**Fix.** A leader resigns if its entries reach no quorum for 8 s, a quorum is alive, and another host has a coordinator. Standbys
say in etcd which voters they hear and the leader does not. Without that evidence it stays: beside dead voters it may still show
maps, and a successor could not. The 8 s double until something is published, so that two hosts do not swap quickly.

**Cost.** One more key in etcd for each standby. If no coordinator reaches a quorum, maps that the first leader could still show are
lost until one does.

**Test.** `test_a_leader_that_hears_half_the_voters_makes_way` in
[test_partial_cuts.py](../../tests/audit/test_partial_cuts.py), and `MakingWay.*` in
[partial_cuts_test.cpp](../../tests/sim/scenarios/partial_cuts_test.cpp).
