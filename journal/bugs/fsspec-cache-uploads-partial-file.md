# Through `simplecache::`, an exception replaced a file with a partial one

Found by an independent tester (a model).

**Symptom.** `fsspec.open` and `to_csv` with a `simplecache::tetherfs://` URL published what had been written before an exception.

**Cause.** The cache writes a local file and uploads it at `close`. The output was therefore opened during the exception, which then did not count.

**Fix.** Opening an output raises the exception that an `__exit__` of fsspec or pandas has received, since those open one only to upload the file of their block.

Another independent tester (a model) found two faults of that fix:

| Symptom | Cause | Fix |
| --- | --- | --- |
| A text file of the cache's own `open`, or a `ParquetWriter`, still uploaded a partial file | The `__exit__` of `TextIOWrapper` has no frame, and pyarrow's was not recognized | If the cache's `close` is called by the instruction `WITH_EXCEPT_START`, or by an `__exit__` of contextlib or pyarrow, that exception counts too |
| After `sys.exit(0)` or `GeneratorExit`, the content was neither published nor kept | The upload was refused at its `open` | It runs, and is kept as `.unpublished` |

**Open.** A direct `close`, `ExitStack.close` or a finalizer during an exception still uploads. The package does not see the cache's `open`, so it cannot tell that from an error report that is written in an `except` clause.
The cache's own transaction uploads a file whose failure was caught, since that file's `close` makes no call to the package.
`open_files` uploads a closed file again at the end of its block, so `sys.exit(0)` there gives status 120 although the file is published.

**Tests.** `test_*prevents_the_upload_of_a_cache*`, `test_cached_text_file_that_is_opened_during_an_exception_is_uploaded`, `test_successful_exit_from_the_block_of_a_cache_keeps_the_content`.
Expected to fail: `test_known_issue_close_during_an_exception_prevents_an_upload`, `test_known_issue_transaction_of_a_cache_omits_a_failed_file`, `test_known_issue_exit_after_the_close_of_a_cached_file_is_no_loss`.
