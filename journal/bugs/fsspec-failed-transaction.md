# Outputs vanished after a failed fsspec transaction

Found by an independent tester (a model).

**Symptom.** After a commit had raised, `to_csv` returned and published nothing.

**Cause.** The transaction of fsspec 2022.11 stays active if a commit raises, and the instance is cached. A nested block also dropped the files of
the outer one.

**Fix.** `OutputTransaction` always ends, checks every file before the first rename, and joins nested blocks.

**Test.** `test_failed_commit_ends_the_transaction`, `test_transaction_publishes_the_files_beside_a_caught_exception`.
