# A `COPY` of DuckDB in an `except` clause failed or was lost

Found by an independent tester (a model), before any release.

**Symptom.** 6 of 300 queries raised the handled exception or left no file.

**Cause.** A worker thread opened the file, and the calling thread closed it. That thread's exception counted as newer than the `open`.

**Fix.** A `close` by DuckDB always publishes, since it closes only after a success.

**Test.** `test_duckdb_closes_in_a_thread_that_handles_an_exception`.
