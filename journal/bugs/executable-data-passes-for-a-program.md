# Executable data passes for a program

**How it showed.** `case/inflow.dat` was a link to a file of mode 755, as a Windows share gives. The runs wrote the original, and counted with each other's values.

**Found by.** A model-run test of ordinary use.

**Cause.** A link to anything executable elsewhere was taken for one to an installed program, in two places.

**Mend.** One function decides, and requires the file to start as a compiled program or a script does.

**Test.** In `tests/system/test_private_copies.py`: `test_a_link_to_executable_data_is_no_link_to_a_program`.

**Cost and limits.** Such data is copied, like any other.
