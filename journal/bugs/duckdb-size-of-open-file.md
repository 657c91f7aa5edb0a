# DuckDB's `COPY` with `FILE_SIZE_BYTES` fails on `tetherfs://`

Found by a developer (a model).

**Symptom.** The query raises `FileNotFoundError` for its first file.

**Cause.** DuckDB asks for the size of an open file by its path, which an output gets only when it is closed.

**Still open.** A fix answered from the open output. An independent tester (a model) showed that DuckDB's readers of the published file make the same call, and then lost rows silently. It is undone.

A `COPY` over an existing file in the root fails too, because DuckDB makes the local path `tetherfs:/tmp_NAME` of it.

**Test.** `test_duckdb_reads_the_size_of_the_published_file`.
