# A wall that was numbered differently entered the maps

**How it showed.** Two runs gave centres for a place without a mesh file, one of them backwards. Both counted.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** The place's fingerprint was worked out, and thrown away.

**Fix.** It goes to the leader with the seal. The leader puts it in the ledger before any commit of that attempt, and
the ledger compares it as it does the mesh's.

**Cost.** A new operation in the ledger, of about 400 bytes for each run and such place. The run is refused only at its
end.

**Test.** `test_a_wall_that_is_numbered_differently_is_refused`, in `tests/system/test_checked_values.py`.
