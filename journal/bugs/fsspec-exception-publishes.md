# An exception in `to_csv` replaced a file with a partial one

Found by an independent tester (a model).

**Symptom.** pandas and `fsspec.open` published what had been written before an exception.

**Cause.** They close the file without passing the exception on.

**Fix.** A `close` during a new exception [discards the file](../python-client.md#how-an-fsspec-output-ends). A program that closes a complete file
in an `except` clause now gets that exception again.

**Test.** `test_exception_discards_all_open_files`, `test_exception_in_pandas_keeps_the_old_file`, `test_close_in_an_except_clause_raises`.
