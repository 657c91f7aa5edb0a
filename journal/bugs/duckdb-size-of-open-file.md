# DuckDB's `COPY` with `FILE_SIZE_BYTES` failed on `tetherfs://`

Found by a developer (a model).

**Symptom.** The query raises `FileNotFoundError` for its first file.

**Cause.** DuckDB asks for the size of an open file by its path, which an output gets only when it is closed.

**First fix.** It answered from the open output. An independent tester (a model) showed that DuckDB's readers of the published file make the same call, and then lost rows silently. It was undone.

**Fix.** DuckDB asks only about a file that it has open, so the file system also records DuckDB's inputs. An open input answers, and otherwise the open output. A reader whose file has been replaced thus gets the size
of its own file, and not that of the replacement. If two open inputs of one path differ in size, the call raises. With DuckDB 1.5.1, a `COPY` of 600,000 rows gave 23 CSV or 5 Parquet files with all rows.

**Still open.** A `COPY` over an existing file in the root fails, because DuckDB makes the local path `tetherfs:/tmp_NAME` of it and never calls the file system. `USE_TMP_FILE false` avoids that.

**Tests.** `test_duckdb_reads_the_size_of_its_open_output`, `test_duckdb_reads_the_size_of_its_replaced_input`, `test_duckdb_reads_the_size_of_the_published_file`.

**Cost.** A walk of the native stack for each `open` and `size` of a URL. Not measured.

**Open.** An independent tester (a model) found that an idle, unfinished cursor of the earlier file makes the size ambiguous for every later query. Preferring one input would be a guess that can cut a read short, so the error now names the remedy.
