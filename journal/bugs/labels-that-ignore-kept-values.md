# Kept values were overlooked, and a live dataset lacked its model

**How it showed.** A compact study said that its exact maps had no guarantee. A total's thresholds were refused for lack of `keep_values`. A running study's dataset had no `model`.

**Found by.** Model-run tests of the known issues and of the guide.

**Cause.** The statement looked only at the estimator, and the refusal only at the written key. The live reader never asked for the model.

**Fix.** The first two go by the fields' settings, and the reader asks.

**Test.** `test_exact_maps_are_not_called_unguaranteed`, `test_a_total_may_have_thresholds_since_it_keeps_its_values` and `test_a_running_studys_dataset_names_its_model`, in `tests/reported`.

**Cost.** One more request when a study is opened.
