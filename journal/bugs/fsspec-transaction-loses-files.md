# A transaction that ended by `sys.exit(0)` lost its closed files with status 0

Found by an independent tester (a model).

**Symptom.** The same held for a transaction in a generator whose consumer used `break`, and for a publication whose `ExitStack` such a generator closed.

**Cause.** A file's registration ended at its `close`, before its commit, and a publication had none.

**Fix.** A file of a transaction stays registered until the transaction ends, so one that never ends fails the process too.
A discard during these exceptions [counts as a loss](python-discard-taken-for-success.md), also for a publication.

Each commit scans the registrations, so the end of a transaction then took quadratic time, as another independent tester (a model) measured. It now removes its registrations first
(`test_commits_of_a_transaction_do_not_scan_its_registrations`).

**Tests.** `test_successful_exit_from_a_block_fails_the_process`, `test_transaction_that_never_ends_fails_the_process`, `test_exit_of_a_forked_child_is_no_loss`.
