# A failed `COPY` of DuckDB deleted the earlier file

Found by an independent tester (a model).

**Symptom.** With `USE_TMP_FILE false`, a `COPY` over an existing file got `EDQUOT` at its `close`, and that file was gone.

**Cause.** DuckDB removes its output after an error. `rm` spared the name only while the output was open, although a failed `close` publishes nothing either.

**Fix.** DuckDB's first `rm` of an output that it still holds spares the name unless that output was published.

**Tests.** `test_cleanup_of_duckdb_keeps_the_old_file_after_a_failed_close`, `test_duckdb_removes_its_published_output`.

**Cost.** None.
