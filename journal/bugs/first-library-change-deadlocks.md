# A library's first change deadlocks with a mount's truncation

**Found by** an independent tester (a model). It is open.

**Symptom.** A mount truncated a file with modified pages to zero, while a Python stream began its first `write`. Without a fault, both blocked until the library's timeout, or for 60 s until the library client was revoked.

**Cause.** `Client::open_file` sends no request, so the first change of a `File` runs the barrier of a writable open, inside a `WriterFence::Change`.

1. The barrier waits for the mount's pages.
2. The mount's kernel blocks their write-back until its truncation returns.
3. The truncation waits for the library's fence callback, which waits for that `Change`.

**Attempt.** The C API has already run that barrier in its open, so c91efaca skipped the second one, which ended the deadlock there. A second tester (a model) showed that a mount's earlier, unstored write
then overwrote a stream's closed write, in 12 of 16 cases. That is worse than the deadlock, so the change was undone.

**Test.** `KnownIssueFirstLibraryChangeTest` shows the deadlock.

These other options were considered, and none was tried.

| Option | Drawback |
| --- | --- |
| Run the barrier before the `Change`, or limit the callback's wait for it | The blocked write follows the rerun's truncation |
| Also fail the change if the file was truncated meanwhile | A write fails without a fault |
| End the barrier when the callback arrives | If the truncation is then cancelled, the mount's older pages overwrite the write |
| Run the barrier in `Client::open_file` | That function becomes asynchronous and needs a mode, which changes the public API |
