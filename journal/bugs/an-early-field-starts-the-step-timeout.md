# An early field made the feed's healthy run time out

**How it showed.** A solver wrote a field of one step at its start, and the rest of its output at its end. It was given
up after `step_timeout`. Without that field, it counted.

**Found by.** A tester of the solver's side.

**Cause.** The feed attached with the first step of any field, and from then on each send must follow within
`step_timeout`.

**Fix.** The steps of a field that has one, or fewer than another, are held back until the other output begins. The
limit before the first step applies once such a field is whole. Until then `step_timeout` does, or a stuck solver would be left for weeks, as a tester showed.

**Cost.** Memory for those steps: one of each such field, or up to 256 MiB. Bad values in them are noticed later.

**Test.** `test_an_early_field_does_not_start_the_step_timeout` and `test_a_solver_that_sticks_while_its_steps_are_held_is_ended`, in `tests/system/test_feed.py`.
