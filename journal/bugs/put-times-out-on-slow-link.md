# `fs put` failed on a slow link

Suspected from the code by an independent tester (a model), and then reproduced.

**Symptom.** At 8 Mbit/s, `fs put` of 40 MiB failed with "unavailable".

**Cause.** The final flush had one timeout of 30 s for up to 64 MiB.

**Fix.** The flush is repeated while the stored size grows. Each timeout must still suffice for one commit, which it did not
at 2 Mbit/s.

**Tests.** `WaitsLongerThanItsTimeoutWhileTheFileGrows`. `KnownIssueSlowUploadTest` shows that no chunk is stored at 1 Mbit/s.

**Cost.** If the cluster fails during the flush, the command takes up to 40 s longer to report it.
