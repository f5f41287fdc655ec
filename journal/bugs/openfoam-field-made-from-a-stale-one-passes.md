# An OpenFOAM field that was made from a stale one passed as fresh

**How it showed.** `mag` ran at every time step, on a `vorticity` that was computed at every seventh, or after it. Runs counted with
`mag(vorticity)` of an earlier time.

**Found by.** A developer, following a lead of a tester of the clients.

**Cause.** Only the age of the field that is sent was checked.

**Fix.** Its inputs are checked too, and theirs: none may be out of date, or newer than its result. They are found in `controlDict`, as the
`field` or `fields` of a function object whose result has this name.

**Cost.** None measured. What a `coded` function object reads cannot be seen.

**Test.** `test_a_field_is_out_of_date_if_what_it_is_made_from_is`, in `tests/system/test_openfoam.py`.
