# `DataFrame.to_parquet(file)` published an empty file, and overwrote a local one

Found by an independent tester (a model). For fsspec's files it was a regression of 4987b014. Those of `Client.open` and `Client.publish` had it in 0.2.0.

**Symptom.** The TetherFS file got 0 bytes, and the table went to the local path of the same name, with exit status 0.

**Cause.** pandas replaces an `io.BufferedWriter` by its `name` if that is `str` or `bytes`, and lets pyarrow open the name.

**Fix.** The `name` of every writable stream is a `PurePosixPath`.

**Cost.** A program that needs a string must call `str` on it. The header of a gzip output has no file name.

**Test.** `test_writable_stream_has_no_name_that_pandas_opens_locally` asserts pandas' condition, because Debian has no pyarrow. The tester's script passes with pandas 3 and pyarrow.

**Open.** Debian 12's numpy 1.24.2 takes every `io.BufferedWriter` and `io.BufferedReader` for a file with a descriptor, so `numpy.save` and `numpy.load` raise `UnsupportedOperation`. For `save` to an fsspec output, that is a regression of the same commit.
Current numpy checks `fileno` first. The outputs must stay C streams, which [a signal cannot interrupt](python-signal-drops-text.md). Test, expected to fail: `test_numpy_saves_an_array[known_issue]`.
