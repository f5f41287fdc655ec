# Radiation hides a stale OpenFOAM field

**How it showed.** A `mag` function object was listed after Quorra's. With radiation solved at every seventh step, the run counted with a top speed of 0.231 m/s for 0.276.

**Found by.** A model-run test that followed up earlier leads.

**Cause.** A result had to be newer than the solver's oldest change since the last send. Radiation's field had changed several steps before.

**Mend.** Only changes since the previous time step count. A result must also be newer than each of the solver's fields that `controlDict` makes it from, unless it is known to be of this time step. Without that exception, an idle `limitFields` after `mag` had a sound run refused.

**Test.** `test_radiation_does_not_let_a_stale_openfoam_field_count`, in `tests/reported/test_field_sources.py`, and `test_a_field_is_out_of_date_if_what_it_is_made_from_is`, in `tests/system/test_openfoam.py`.
