# Outputs of DuckDB and pyarrow were discarded

Found by an independent tester (a model).

**Symptom.** A compressed `COPY` and `EXPORT DATABASE` succeeded and stored nothing. `pyarrow.fs.copy_files` succeeded at a quota.

**Cause.** The first two drop their files without closing them. The third ignores the error of `close`.

**Fix.** [The rules for a dropped file](../python-client.md#how-an-fsspec-output-ends) publish it or keep it under another name. They give up the
promise that an unclosed file never appears, which cannot hold together with these exports. `copy_files` waits for a commit per write.

**Test.** `test_output_that_duckdb_releases`, `test_loss_of_a_released_output_fails_the_process`,
`test_copy_files_of_pyarrow_gets_the_error_from_write` and the other tests of released outputs.
