# A library's first change deadlocked with a mount's truncation

**Found by** an independent tester (a model). It is fixed for the C API and Python, and [open](#what-remains) for a C++ `File`.

**Symptom.** A mount truncated a file with modified pages to zero, while a Python stream began its first `write`. Without a fault, both blocked until the library's timeout, or for 60 s until the library client was revoked.

**Cause.** `Client::open_file` sends no request, so the first change of a `File` runs the barrier of a writable open, inside a `WriterFence::Change`.

1. The barrier waits for the mount's pages.
2. The mount's kernel blocks their write-back until its truncation returns.
3. The truncation waits for the library's fence callback, which waits for that `Change`.

The C API had already run that barrier in its open, and ran it again.

**Fix.** A `File` that has its fence from `prepare_writable_open` skips the second barrier, as a mount's descriptor does. The callback still waits for each of its changes without a limit.
A `File` without a fence gets no such callback. It keeps the second barrier, which also refreshes the change time for its timer.

**Cost.** The first change of a stream no longer follows the unstored writes that another client has made since the open. Only the open promises that order.

**Tests.** `FirstLibraryChangeTest.PrecedesATruncationThatBlocksWriteBacks` fails without the fix. `FailsIfAnOutageBlocksItThroughTheRerun` shows that the fence alone protects the rerun.

## What remains

A C++ `File` of an existing file has no earlier barrier. `KnownIssueFirstLibraryChangeTest` shows the deadlock. These options were considered, and none was tried.

| Option | Drawback |
| --- | --- |
| Run the barrier before the `Change`, or limit the callback's wait for it | The blocked write follows the rerun's truncation |
| Also fail the change if the file was truncated meanwhile | A write fails without a fault |
| End the barrier when the callback arrives | If the truncation is then cancelled, the mount's older pages overwrite the write |
| Run the barrier in `Client::open_file` | That function becomes asynchronous and needs a mode, which changes the public API |
