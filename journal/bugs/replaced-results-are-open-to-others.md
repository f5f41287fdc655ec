# Under a default access list, others can write where results are set aside

**How it showed.** `.quorra-results/replaced-*` had the mode 770.

**Found by.** A model-run test of permissions.

**Cause.** It was made with 777, and a default list overrides the umask.

**Mend.** It is made with 755.

**Test.** `tests/system/test_replaced_results.py`.
