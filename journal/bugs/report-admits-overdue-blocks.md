# The report of a new write admitted overdue blocks

Found by reading the code, and reproduced in the simulator.

**Symptom.** An upload was blocked by an outage, during which a rerun truncated and wrote the file. If the job wrote again before the upload
had finished, all its writes overwrote the rerun's, without an error.

**Cause.** The reply to that write's report raised the base change time, which all blocks share.

**Fix.** It does not while any block is conditional or overdue.

**Test.** `ReportOfAWriteAfterTheOutageDoesNotAdmitOlderBlocks`.

**Cost.** Such a job gets `EIO`, as it does without the later write.
