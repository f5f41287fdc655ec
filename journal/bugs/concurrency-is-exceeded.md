# Several launchers exceeded `concurrency`

**Found by.** Model-run tests of the HTTP API and of the known issues.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two claims by `count` were granted one place, while a run was retried. | The room was worked out from the published ledger alone. | Claims on their way to the ledger hold places too. | `test_claims_by_count_keep_within_the_concurrency` |
| With `overlap = false`, up to four short runs held one licence. | A launcher went by posts that were a second old. | Between a claim and its start, it reads the ledger, posts the job, and reads the others' posts. So another's job is either open in the ledger, or in its post. | `test_allocations_keep_within_concurrency_without_overlap` |

**Cost.** Without overlap, each start reads every launcher's post.

We did not make the ledger hold a place after its attempt has ended. That needs a new operation, and so a new format. So the second fix does not hold while posts cannot be written or read.
