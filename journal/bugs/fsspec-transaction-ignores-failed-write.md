# A transaction published its other files although a write had failed

Found by an independent tester (a model).

**Symptom.** A program caught the `EDQUOT` of one file. If it came from `close`, the transaction published nothing. If it came from `write`, the other files appeared.

**Cause.** The file's `with` block treated the error of `write` like the program's own exception, after which a transaction skips that file.

**Fix.** A file with a failed write fails its transaction. A later file with the same path replaces the failed one, so a retry within the transaction still succeeds.

**Tests.** `test_transaction_with_a_failed_write_publishes_nothing`, `test_transaction_publishes_the_retry_of_a_failed_write`.
