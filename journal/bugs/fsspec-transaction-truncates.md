# An fsspec transaction published an open text file without its end

Found by an independent tester (a model).

**Symptom.** A file that was open at the end of the transaction replaced its predecessor with 0 of 19 bytes.

**Cause.** The commit did not reach the pending text of the wrapper.

**Fix.** Text files of the package keep no pending text. Wrappers of others are out of reach, so a file that is still open fails the transaction,
even a binary one.

**Test.** `test_transaction_with_a_released_output_publishes_nothing`, `test_transaction_with_an_open_file_publishes_nothing`.
