# A plus sign made a column text

**How it showed.** A column with -0.5 and +0.5 came out as strings.

**Found by.** A model-run test of the clients.

**Cause.** `parse_number` took no plus sign, and only two of its callers removed one.

**Fix.** It takes one.

**Test.** `test_a_plus_sign_does_not_make_a_number_text`, in `tests/reported/test_clients.py`.

**Cost.** A stored study's sensitivity keeps the order that such a column had as text.
