# `fs import` waited up to 64 timeouts in an outage

Found by an independent tester (a model).

**Symptom.** With `--timeout-seconds 1` it was still running after 40 s.

**Cause.** Each of 2,048 waiting parts sent its request and waited for its own timeout.

**Fix.** After one timeout, waiting parts fail without a request.

**Test.** `OutageEndsTheImportOfManyLargeFilesAfterOneTimeout`.
