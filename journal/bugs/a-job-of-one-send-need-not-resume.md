# A job of one send need not resume

**How it showed.** A solver kept its checkpoint outside the restart folder, never resumed, and sent once in each job. It counted with a peak of 1, for 9. No release had this.

**Found by.** A model-run test of the connectors.

**Cause.** A late first time was judged by an interval, of the earlier attempt or of this one. Neither had one.

**Fix.** `finish` refuses a lone time that is later than an earlier attempt's lone time.

**Cost.** The same befalls a solver that sends once, at a time that varies between attempts, and was killed before it had finished. Its calls are the very same. The note outlasts a fresh start, so every later time is refused: see `tests/reported/test_lone_times.py`.

**Test.** `test_a_job_of_one_send_must_resume_too`, in `tests/system/test_partial_runs.py`.
