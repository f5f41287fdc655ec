# The model has logs, and lacks modules

**How it showed.** With `links = ["."]`, `quorra run > out.txt` stopped its own study. A new `slurm-2.out`, or a longer time limit in a batch script, beside a script in a subfolder kept a study from resuming. But an edit of a module in `parents[1] / "lib"`, or of `lib/*.sh`, mixed two models in silence.

**Found by.** A model-run test of ordinary projects, after each attempt was given one tree.

**Cause.** Quorra's output was known by the viewer's link, which logs no longer have. Batch logs were known only beside the study file. A folder above was planned only if a text spelt it after `../`, and nearby code counted only by its whole name.

**Mend.** Batch logs and scripts count only if an input mentions them. If a script goes up, a place within two levels that it quotes or imports is planned, and the files there that it mentions count. So does code whose folder and suffix it spells.

**Test.** `test_the_studys_own_output_is_no_part_of_its_model` and the two after it, in `tests/system/test_ordinary_projects.py`.
