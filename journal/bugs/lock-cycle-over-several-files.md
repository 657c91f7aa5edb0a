# Processes that locked two files in opposite orders waited for ever

Found by a review of the manual, which listed it as a limit.

**Symptom.** Linux gives one of them `EDEADLK`. On a mount, both stayed in `F_SETLKW`.

**Cause.** A leader searched only the waits for one file.

**Fix.** The mounts [pass probes along the waits](../deadlock-detection.md#several-files).

**Test.** `OneWaiterInACycleOverTwoFilesGetsEdeadlk`.

**Cost.** Each `F_SETLKW` of a process that has a lock on any file now reads `/proc`. Not measured.
