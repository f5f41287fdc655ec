# Dry ground fell in the worst hazard class

**How it showed.** `where(h * (v + 0.5) < 0.75, 1, ...)` gave dry cells its last class, with `missing = -9999`.

**Found by.** A model-run test of the clients and connectors.

**Cause.** A product of two marks has no place in the order, so every comparison with it was false.

**Fix.** Such a comparison is neither true nor false, and what depends on it is dry. `and` and `or` still answer if their other side decides. The first version broke `where(abs(z) < 9000, z, 2)`, as a unit test showed, so a `where` whose first choice is dry takes its second. Giving the product its operand's place was rejected: `abs(level - 5) < 0.1` would then hold on dry ground.

**Test.** `test_dry_ground_falls_in_no_class_by_default` in `tests/reported/test_fed_meanings.py`.
