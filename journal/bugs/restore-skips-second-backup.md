# `cluster restore` reported a second backup as restored

**Symptom.** A restore into a directory that held the restore of an earlier backup printed `Restored`, exited with 0 and copied nothing.

**Cause.** A target counted as finished if its identity named the new file system and the server. All backups of one server have those in common.

**Fix.** Before it copies anything, the command compares the names and bytes of each finished copy with its backup, and refuses a difference.
Sizes and times would be cheaper, but a log segment keeps its size, and backup tools need not keep times. Only a repetition pays for the comparison.

**Test.** `RestoreDrillTest.AnotherBackupIsRefusedBeforeAnythingIsCopied`.
