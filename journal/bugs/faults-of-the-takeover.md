# Faults of the takeover

A model's test of 0.6.0 found all of these. Each has its own cause.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A stand-in on a host without the solver's libraries failed every remaining run. One whose batch job was nearly over stopped the whole study. | Any ending of its launcher was taken for the study's. | Unless it is the last in the line, it posts its reason, gives the failed runs their attempts back, and leaves the lease. | `test_an_unfit_stand_in_leaves_the_study_to_the_next` |
| A stand-in's report was silent about counted runs whose jobs had died with the first host. | That record is in the lost host's directory. | The report says which host was lost, and how many runs had counted. Naming each run would cost a write to the ledger for every job. | The same |
| A shutdown, or `kill -9` of `quorra run`, cancelled every Slurm job. | A launcher took each stop for the user's. | It leaves queued jobs while the commission is open. A stop of the study ends them afterwards, as it does those of a killed launcher. | `test_a_stand_in_adopts_the_slurm_jobs_of_a_killed_command` |
| An export after a power cut kept the boot lines from resuming the study. | The reader recorded a stop. | It puts back the mode that it found, if the commission is open. | `test_and_so_they_do_if_its_maps_were_read_meanwhile` |
| A pause of the batch node ended the Slurm job, and the study with it. | The woken command exited, and it was the batch script. | With `--allocation`, it begins again and takes the lease back. | `test_a_paused_batch_script_that_wakes_takes_the_launching_back` |
| A paused holder could rename older maps over its successor's. This was read, and not seen. | It had confirmed its lease before the pause. | A successor removes the drafts of the maps and the report before it writes its own. | The same |
| Under a stand-in, `mpirun` found one slot on each node. | The stand-in had the variables of its Slurm step. | In the command's own job, it keeps the job's. | `commission_test.cpp` |

The manual said that runs and servers outlive `kill -9` on a single host. They are stopped on purpose, so the sentence was corrected.

**Still open.** A cut-off `quorra run` waits for ever if the stand-in finishes first, and the hosts have their own directories. To tell it, some process would have to outlive the study for as long as that host stays away.
