# A Fortran array's row was sent with its neighbours' values

**How it showed.** A solver named a row of its state, `associate (h => q(1, :))`, and sent `h`. The run counted with `q(1, 1)`, `q(2, 1)`, `q(3, 1)` and so on.

**Found by.** A tester of the clients.

**Cause.** The argument was declared `contiguous`, and gfortran 12 takes such a name for contiguous, so it packs no copy. Without that word it loses
the stride of another kind of argument, a pointer to `cells%h` that was itself an argument.

**Fix.** The argument has an assumed rank, for which gfortran keeps both strides, and the module packs the copy itself.

**Cost.** The module needs Fortran 2018, as in gfortran 10. A step is copied once more if its values lie apart. An array of two dimensions stops the program, where it did not compile.

**Test.** `test_a_fortran_array_is_sent_as_it_is_however_it_lies_in_memory`, in `tests/system/test_fields.py`.
