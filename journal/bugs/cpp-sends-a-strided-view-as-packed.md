# C++ sent a strided view as if it were packed

**How it showed.** `run.send("depth", step, state.row(0))`, of an Eigen matrix, counted with the first numbers in the matrix's memory.

**Found by.** A developer, following a lead of a tester of the clients.

**Cause.** The template took anything with `data()` and `size()` for an array of neighbours.

**Fix.** It follows Eigen's strides, or else goes from `begin()` to `end()`. It packs a copy unless the elements lie side by side.

**Cost.** A type with neither no longer compiles: pass its `data()` and `size()`. Each call may compare one address for each value.

**Test.** `test_a_strided_view_is_sent_as_its_elements`, in `tests/system/test_cpp_arrays.py`.
