# An upgrade discards every save

**How it showed.** A continued run was interrupted after three saved steps, and Quorra was upgraded. The run began again at step 0, and was charged an attempt. No release had this.

**Found by.** A model-run tester of upgrades.

**Cause.** Adding the declared end to a save raised its version, and any other version was refused.

**Mend.** What is new follows the old record, and may be absent, so the version is 1 again.

**Test.** `ASaveOfTheLastSendsAloneIsResumed`, in `tests/unit/client/step_order_test.cpp`.
