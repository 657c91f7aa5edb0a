# DuckDB kept returning the rows of a replaced Parquet file

Found by an independent tester (a model).

**Symptom.** A file was replaced by one with the same second as its modification time, or during a query. Later queries of that connection returned the old rows.

**Cause.** DuckDB validates its cache by `modified(path)`, in whole seconds. That gave the time of whichever file had the path, and not that of the open input.

**Fix.** The open input answers. If two different files are open, or another file has already had that path and second, the answer is a time in the future, for which DuckDB uses no cached bytes.

**Cost.** In those cases `read_blob` and `read_text` show the year 9999 as `last_modified`. The file system keeps one record for each path and second that DuckDB has seen.

**Test.** `test_duckdb_never_gets_one_second_for_two_files`.
