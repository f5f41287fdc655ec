# A kept path leads to an emptied tree

**How it showed.** With `continued_inputs = "kept"`, a run's first job wrote the absolute path of an input folder into its deck. Later jobs found nothing in that folder, and the run counted with 12, 1, 1 where all should be 12.

**The cause.** Each job has its own tree, and the launcher removes a finished job's unchanged inputs. The kept deck still led to the first job's tree.

**The mend.** When a link, or a text of up to 16 MiB, is kept for the next job, the last job's tree in it is replaced by the new job's. Logs, binary files and the restart folder stay as they are.

**The test.** `test_a_kept_file_that_spells_the_work_directory_leads_to_each_jobs_own`, in `tests/system/test_continued_inputs.py`.
