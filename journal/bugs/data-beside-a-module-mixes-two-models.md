# Data beside a lone module, or of a new kind, mixes two models

**How it showed.** Four runs should each have sent 1. One sent 22 and counted, in two cases:

- `flood.py`, which is in no package, read `Path(__file__).parent / "data" / name`, and that file was edited in mid-study.
- A package read everything in its folder `data`, which had `k.txt`. While the last run was at work, `levee.dat` or `levee2.dat` was added there.

**The cause.** A lone module brought only the files directly beside it into the record. And an attempt in flight looked only for added files with the suffix of recorded data, while the launcher took any numbered file of another suffix for an output.

**The mend.** A lone module also brings each folder beside it whose name it spells. Other folders stay out, since such a module often lies at the top of a large checkout.
Once the first job has ended, any new file in a folder of data alone keeps the attempts in flight from counting, and the launcher judges it.

**The tests.** `test_an_edit_in_a_folder_that_a_lone_module_names_is_refused` and `test_a_run_does_not_count_with_a_new_kind_of_file_in_a_folder_of_data`, in `tests/system/test_packages_in_place.py`.
