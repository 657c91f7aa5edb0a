# Outputs of DuckDB and pyarrow were discarded

Found by an independent tester (a model).

**Symptom.** A compressed `COPY` and `EXPORT DATABASE` succeeded and stored nothing. `pyarrow.fs.copy_files` succeeded at a quota.

**Cause.** The first two drop their files without closing them. The third ignores the error of `close`.

**Fix.** DuckDB [gets an error](../python-client.md#how-an-fsspec-output-ends) for the files that it never closes. `copy_files` waits for a commit
per write. The tester's script shows the fix with the real DuckDB. Its imitation in plain Python is an ordinary unclosed file, which is still
discarded with only a warning (`test_known_issue_unclosed_output_fails_the_process`).

**Test.** `test_output_that_duckdb_never_closes_is_refused`, `test_copy_files_of_pyarrow_gets_the_error_from_write`.
