# `read_file` was denied for a name that was always readable

Found by an independent tester (a model).

**Symptom.** A publisher replaced a file by an exchange, and then gave the old file mode 0600. At a round trip of 60 ms, 397 of another
user's 457 reads gave `kAccessDenied`. The file was in another partition than its directory.

**Cause.** The file's partition checked the current mode before the [required name](bug-read-file-after-rename.md). The client's
read of a replaced file checked the current mode too.

**Fix.** The server checks the name first. If only the current mode of a replaced file denies the read, the client looks the name up
again. It cannot omit that check, because a server of an earlier release makes no other.

**Test.** `SlowReaderIsNotDeniedByTheModeOfAReplacedFile`, `SlowReaderIsDeniedByThePublishedMode`.

**Cost.** Such a reader must win one race with the publisher, and gets `kUnavailable` at its timeout or after 1,000 losses.
In three runs of the tester's case, all 181 reads succeeded, with medians of 0.2 to 0.8 s. The longest took 17 s.
