# `read_file` was denied for a name that was always readable

Found by an independent tester (a model).

**Symptom.** A publisher replaced a file by an exchange, and then gave the old file mode 0600. At a round trip of 60 ms, 397 of another
user's 457 reads gave `kAccessDenied`. The file was in another partition than its directory.

**Cause.** The file's partition checked the current mode before the [required name](bug-read-file-after-rename.md). The client's
read of a replaced file checked the current mode too.

**Fix.** The server checks the name first. The client accepts a replaced file that everyone could read under the name. For other modes
it still checks the current mode, because a server of an earlier release makes no other check. After a denial it looks the name up again.

**Test.** `SlowReaderIsNotDeniedByTheModeOfAReplacedFile`, `SlowReaderIsDeniedByThePublishedMode`. In three runs of the tester's
case, all 101 reads succeeded within 2.6 s.

**Cost.** With those other modes, the reader must win one race with the publisher, and gets `kUnavailable` at its timeout or after
1,000 losses. When that rule applied to every mode, reads in the tester's case took up to 27 s.
