# Through `simplecache::`, an exception replaced a file with a partial one

Found by an independent tester (a model).

**Symptom.** `fsspec.open` and `to_csv` with a `simplecache::tetherfs://` URL published what had been written before an exception.

**Cause.** The cache writes a local file and uploads it at `close`. The output was therefore opened during the exception, which then did not count.

**Fix.** Opening an output raises the exception that an `__exit__` of fsspec or pandas has received, since those open one only to upload the file of their block.

**Open.** A direct `close` during an exception still uploads. The package does not see the cache's `open`, so it cannot tell that from an error report that is written in an `except` clause.

**Tests.** `test_exception_*prevents_the_upload_of_a_cache`, `test_successful_exit_from_the_block_of_a_cache_fails_the_process`.
Expected to fail: `test_known_issue_close_during_an_exception_prevents_an_upload`.
