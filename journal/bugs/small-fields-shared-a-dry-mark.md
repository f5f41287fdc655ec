# Small fields shared one dry mark

**How it showed.** It was seen only in the code: a marked field could be estimated with another field's mark, or with none.

**Found by.** Reading the code, for [another fix](a-dry-mark-ranked-as-its-number.md).

**Cause.** Small slabs of like fields share a bundle, which has the first field's estimator. The mark played no part in their likeness.

**Fix.** It does in format 11. Earlier studies keep their bundles, which are stored.

**Test.** `test_water_that_never_comes_is_later_than_any`, in `tests/system/test_dry_ranks.py`, has two such fields.
