# A library call that waited in its path reached a rerun's output

Found by an independent tester (a model).

**Symptom.** An outage blocked a `rename` of the C API or Python, and a rerun truncated the file meanwhile. The call then published the unfinished rerun. `chmod` and fsspec's `mv` reached it too.

**Cause.** The call waited in the lookups of its path, and the [truncation guard](unfenced-call-reaches-rerun.md) counted only from the mutation on.

**Fix.** Each function that changes a path gives the client the time of its own start. fsspec's `mv` makes several calls, so it passes their duration to `tetherfs_rename_after_wait`.

**Cost.** Once a `mv` of many sources has run for 3 s, it lists each further directory that it moves, and fails for a file that another client has truncated to zero since its start.

**What remains.** The wait of fsspec's `rm` in its earlier calls does not count, nor that of `tetherfs fs mv` in its lookups.

**Test.** `test_call_that_waits_in_its_path_fails_only_if_a_rerun_has_begun`.
