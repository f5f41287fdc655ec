# An edit of a file that came to a package during the first job mixed two models

**How it showed.** A file appeared in a package during the first attempt. That attempt was repeated, so every run had the file. But after an edit of it, an extended study sent 22 where its first run had sent 1.

**Cause.** The file's kind was taken for the runs' output for good.

**Mend.** The repeated run shows more. If it wrote no file of that kind, from its first job to its last, those files are the user's or are computed once. Their digests then join the record, and an edit or a removal is refused.
A package that rewrites such a file only in some runs is now refused too, as it already was if a trial had left the file there.

**Test.** `test_and_a_later_edit_of_that_file_is_refused` and the next, in `tests/system/test_packages_in_place.py`.

**The boundary.** Take a package that writes `*.csv` in every run, or a new table for each new value of a parameter. In one history a run writes `weir.csv`. In another the user does, at the same moment. The file has the same owner, bytes and times in both, and on a cluster the writer may be any process on any node.
The first study is sound and the second mixes two models. Whatever looks at files must treat them alike, and to refuse both is to refuse every package that keeps results in its folder.
The rest was [mended later](a-map-mixed-two-models.md).
