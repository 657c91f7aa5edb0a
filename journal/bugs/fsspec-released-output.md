# Outputs of DuckDB and pyarrow were discarded

Found by an independent tester (a model).

**Symptom.** A compressed `COPY`, `EXPORT DATABASE` and pyarrow's unnamed streams succeeded and stored nothing. `pyarrow.fs.copy_files` succeeded at a quota.

**Cause.** The first three drop their files without closing them, and a finalizer cannot raise. The last ignores the error of `close`.

**Fix.** DuckDB [gets an error](../python-client.md#how-an-fsspec-output-ends) for the files that it is known not to close. `copy_files` waits for a commit per write.
Every other output is registered from its `open` until its writer has learned the result, so the report does not depend on a finalizer that runs.

| Who must learn of the loss | How |
| --- | --- |
| The parent of the process | An `on_exit` handler of the C library replaces the status 0 with 120. Python's own handlers run before the last finalizers |
| The parent of a forked `multiprocessing` worker | The worker's `os._exit` is wrapped |
| The caller of a pool's task | A pool ignores exit statuses. A trace function on the worker's loop raises when the task returns |
| A later `mv` that would publish the directory | It raises |

pyarrow's compressed and buffered streams and `ParquetWriter` close their file in a finalizer, also after a failure. That published a partial file. Such a `close` now does nothing, so the file's own `with` block or finalizer decides.

A second tester (a model) broke the first version in three ways. It recognized pyarrow's finalizers only on files that pyarrow had opened. A loss in another thread did not fail the pool's task,
and now reaches the main thread as a pending call. A recursive `rm` ended no loss, and neither did that of the target for DuckDB's `tmp_` name.

**Rejected.** An asynchronous exception can arrive in any code, including another finalizer. Exempting DuckDB's `.csv` files, which `COPY` drops only after an error, lost its log file
with the status 0.

**Cost.** A program that catches an exception and drops the file now exits with 120, unless it publishes or removes that path. So does one that catches a failed `COPY`.

**What remains.** A process that never exits, such as a notebook's kernel or a worker of another framework, gets only the warning and the error of `mv`. A pool's task whose file
outlives it in a global or a reference cycle gets no error (an expected failure shows it). No call of such a program concerns the file any more.

**Tests.** `test_unclosed_output_fails_the_process`, `test_unclosed_output_fails_only_its_worker_process`, `test_unclosed_output_fails_its_task_in_a_pool`, `test_directory_with_a_dropped_output_is_not_moved`, `test_finalizer_of_pyarrow_publishes_nothing`, `test_ignored_error_of_copy_files_fails_the_process`,
`test_output_that_duckdb_never_closes_is_refused`, `test_copy_files_of_pyarrow_gets_the_error_from_write`. Debian has neither library, so those tests imitate their calls.
About 45 programs were also run with DuckDB 1.5.1, pyarrow 25, pandas 3.0 and fsspec 2026.9.
