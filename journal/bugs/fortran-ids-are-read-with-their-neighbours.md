# A Fortran solver's cell ids were read with their neighbours

**How it showed.** A solver attached with a pointer to `cells%id` that was itself an argument. The library was given the other members of the first cells. Such ids are nearly always refused, but wrong centres were not.

**Found by.** A tester of the clients, by reading.

**Cause.** gfortran 12 loses the stride of such an argument, [as it did for values](fortran-row-is-sent-with-its-neighbours.md).

**Fix.** The ids and the centres have an assumed rank too, and the module packs the copies itself.

**Cost.** An array with the wrong number of dimensions stops the program, where it did not compile.

A tester of this mend found that it stopped a rank without cells whose ids or values were an expression, to which gfortran gives the size -1. That is now taken for empty.

**Still open.** A procedure that passes on its own absent `optional` centres dies of SIGSEGV, if they are `allocatable` or a `pointer`. The fault is in the code that gfortran makes for
the caller. To declare two dimensions again would mend it, but would bring back the wrong centres, which nothing shows. Each declaration was tried with gfortran 12.2:

| The centres are | A pointer to `cells%x` that is an argument | An absent argument |
|---|---|---|
| `(..)`, as now, or also `contiguous` | Right | Crashes |
| `(:, :)`, with or without `target`, or handed on to a `(..)` | Wrong | Right |
| `(:, :)` and `contiguous` | Right | Crashes |
| `class(*)` | Wrong | Crashes |

**Test.** `test_a_fortran_array_is_sent_as_it_is_however_it_lies_in_memory` and the next, in `tests/system/test_fields.py`.
