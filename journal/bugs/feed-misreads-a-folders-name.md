# Brackets, a colon or Latin-1 in a folder's name failed every fed run

**How it showed.** In `Thames [v2]`, the feed found no files. In `run 10:30`, it cut the path short. With an accent in Latin-1, it died of a JSON
error.

**Found by.** A model-run test that followed the guide as a newcomer would.

**Cause.** The launcher fills a path in before `--field` is parsed, and the job went to Python as UTF-8.

**Fix.** As much of `FILES` as is a folder that exists is taken as it is written. The job's texts go as bytes.

**Test.** `test_a_continued_run_is_fed_in_a_folder_with_punctuation` and `test_the_feed_works_in_a_folder_whose_name_is_in_latin_1`, in
`tests/reported/test_flood_study.py`.
