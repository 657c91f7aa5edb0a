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

## An unfinished cursor makes the size ambiguous

**Open.** An independent tester (a model) found that an idle, unfinished cursor of the earlier file makes `size` raise `ESTALE` for every later query. The error names the remedy.

DuckDB passes only the path to `size`. A trace of DuckDB 1.5.1's calls for a Parquet file, with three threads, ruled out these remedies:

| Remedy | Why it is a guess |
| --- | --- |
| Answer for the input that the calling thread used last | DuckDB asks for the size before each read, and a thread alternates between inputs without another call |
| Answer for the newest input, and fail the reads of earlier ones | One query opens the path again for each thread. If the file is replaced in between, the query would apply the old footer to the new file. The error now stops that query |

Test, expected to fail: `test_known_issue_idle_duckdb_input_leaves_a_new_query_its_size`.
