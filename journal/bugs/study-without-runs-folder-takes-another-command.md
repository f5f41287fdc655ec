# A study without its `runs` folder takes another command

**How it showed.** A study of 0.4.0 whose work directories had been removed was extended with another command, and its maps mixed two models.

**Found by.** A model-run test of the operator's tools.

**Cause.** That folder was taken as the sign that runs had been launched.

**Mend.** The ledger's counted runs are a sign too.

**Test.** `test_a_study_that_recorded_no_model_is_held_to_its_command`.
