# A Python `read` after a timeout skipped bytes

Found by an independent tester (a model).

**Symptom.** A reader that called again after `TimeoutError` got a gap and no further error.

**Cause.** `BufferedReader` drops what it has collected when the raw read raises.

**Fix.** After a failed read, reads and writes give `EIO` until a seek.

**Test.** `test_failed_read_leaves_no_gap`.
