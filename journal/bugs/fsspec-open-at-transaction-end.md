# A file that one thread opened while another ended a transaction was lost

Found by an independent tester (a model).

**Symptom.** With two threads on one file system instance, the file never appeared in 24 to 38 of 100 rounds. Neither thread got an error, and the status was 0.

**Cause.** `open` chose `autocommit=False` before its request to the servers, and joined the transaction after it. If that had ended meanwhile, nobody committed the file.

**Fix.** Joining and ending take one lock. An output that has not joined is published at its `close`.

**Open.** The `with` blocks of two threads on one instance count as nested. If they overlap and one fails, it can discard the other's files, or leave its own to be published.

**Tests.** `test_output_is_published_if_the_transaction_ends_during_its_open`. Expected to fail: `test_known_issue_failed_transaction_keeps_the_file_of_another_thread`.
