# A compressed fsspec append hid the error of `close`

Found by an independent tester (a model).

**Symptom.** In an outage or at a quota, the `with` block ended normally and the file stayed empty.

**Cause.** The compressors of fsspec do not close their file, so its finalizer did.

**Fix.** `CompressingFile` owns the file in every writing mode.

**Test.** `test_compressed_append_reports_its_error`.
