# DuckDB's `COPY` with `FILE_SIZE_BYTES` failed on `tetherfs://`

Found by a developer (a model).

**Symptom.** The query raised `FileNotFoundError` for its first file.

**Cause.** DuckDB asks for the size of an open file by its path, which an output gets only when it is closed.

**Fix.** `size` answers DuckDB from the open file.

**Not ours.** A `COPY` over an existing file in the root fails because DuckDB makes the local path `tetherfs:/tmp_NAME` of it.

**Test.** `test_duckdb_gets_the_size_of_its_open_file`.
