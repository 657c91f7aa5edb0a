# fsspec published or kept partial files that it took for complete

Found by an independent tester (a model), before any release.

**Symptom.** A retried compressed `COPY` of DuckDB replaced a good file with the failed run's output. A failed `pickle.dump` was published.
`read_csv('table/*')` counted the rows of a failed `COPY`. A `multiprocessing` worker exited with 0 after a lost export.

**Cause.** The finalizer inferred from the call frames whether an unclosed file was complete, kept the doubtful ones beside their names, and reported
losses through an exit handler.

**Fix.** All of that is deleted. [Only a `close` publishes](../python-client.md#how-an-fsspec-output-ends), and DuckDB's compressed `COPY` and
`EXPORT DATABASE` fail and need a mount. Two of the tester's scripts expect a compressed `COPY` to succeed in their set-up, and a third in half
of its rounds. They were run with uncompressed files instead.

**Test.** `test_unclosed_output_is_not_published`, `test_failed_pickle_dump_is_not_published`, `test_output_that_duckdb_never_closes_is_refused`.
