# A Slurm study that could not start waited in silence

**How it showed.** Without `squeue`, or with a time beyond the partition's limit, it showed "0 running" for ever.

**Found by.** The independent review of 0.3.0, in its review of results and the launcher.

**Cause.** A failed `squeue` was only logged, and no job's reason for waiting was read.

**Fix.** Both are obstacles, which `quorra run` shows. A missing program, or a limit that no job of the study can meet,
stops the study.

**Test.** `test_a_study_without_slurms_tools_says_so` and `test_a_job_that_can_never_start_is_pointed_out`, in
`tests/system/test_launcher_endings.py`.

**A second case.** `PartitionNodeLimit` stopped the study at first, although Slurm also says that of nodes that are down
or drained. It, the `PartitionConfig` that precedes it, and `InvalidAccount` are now shown and waited for. See
`test_a_study_waits_for_nodes_that_its_partition_lacks_for_now`.
