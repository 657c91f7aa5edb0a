# DuckDB's `COPY` with `OVERWRITE` kept the earlier output's files

Found by an independent tester (a model).

**Symptom.** With `FILE_SIZE_BYTES` or `PER_THREAD_OUTPUT`, the query succeeded and the directory mixed two runs. With `PARTITION_BY` it raised `FileNotFoundError`.

**Cause.** DuckDB 1.5.1 appends each name that `ls` returns to the directory. fsspec returns full paths, so DuckDB found nothing to remove. fsspec's own file systems have the same fault.

**Fix.** `ls` gives DuckDB base names. DuckDB's later source takes the base name itself, and accepts both. With 1.5.1, 32 combinations of formats, layouts and overwrite modes gave the results of a local directory.

**Cost.** A Python function that a DuckDB query calls also gets base names if it passes a `tetherfs://` URL to a detailed `ls`. The native stack does not tell that call from DuckDB's own (`test_function_that_duckdb_calls_lists_paths`, expected to fail).

**Test.** `test_duckdb_lists_base_names`.
