# Streams of pyarrow waited for a commit per write

Found by an independent tester (a model), before any release.

**Symptom.** 5,000 writes of 16 bytes took 30 s instead of 0.26 s.

**Cause.** The precaution for `copy_files` applied to every caller from pyarrow.

**Fix.** It applies to `copy_files` and to pyarrow's worker threads, whose caller is unknown.

**Test.** `test_stream_of_pyarrow_buffers_equal_writes`.
