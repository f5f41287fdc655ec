# A step gets the sample of another time

**How it showed.** With `times = [1, 5, 10, 60, 600, 3600, 86400]`, `send_at` gave the first three maps the initial state. With one step at 40 s, a clock that ended at 39.99996 gave the map the value of `after_end`.

**Found by.** A model-run test of the solver's library.

**Cause.** The first and last sends stood for every step within a thousandth of the mean step, on either side. For one step, that was a billionth of its time.

**Mend.** `study::round_off` gives each step its own tolerance: a thousandth of the way to its nearest neighbour, or of the run's length if it has none. The first send stands only for a step before it.

**Test.** `test_steps_agree_with_numpy_on_a_clock_of_single_precision`, in `tests/system/test_step_times.py`.
