# `mv` and the preload library published a rerun's unfinished output

Found by an independent tester (a model).

**Symptom.** An outage blocked a job's `mv` over an existing file, or any `rename` under the preload library, and a rerun truncated the source meanwhile. The rename then succeeded.

**Cause.** The [truncation guard](unfenced-call-reaches-rerun.md) counted the wait of one system call. GNU `mv` waits in a `RENAME_NOREPLACE` that the kernel refuses, and then renames again.
The library waits in the `openat` of the parent, and repeats a refused `ioctl` as a new system call.

**Fix.** The daemon identifies a thread's `rename` or `unlink` by the address of its source path, and no longer by all its registers. The library passes that address as the unused sixth argument of its own calls.
A slow `stat` between two renames continues their wait.

| Option | Finding |
| --- | --- |
| Count any slow path walk of the thread | A process that polls for a file through an outage, and then claims it by a rename, would get `EIO` |
| Let the library fail after a wait of 3 s | Every outage would fail its renames, also on other file systems |

**Cost.** A thread's rename can get `EIO` for the wait of an earlier one that the kernel refused under 3 s ago, if both paths have one address and its file was truncated during that wait.

**What remains.** A program that waits in an unrelated call is not protected: `shutil.move`, `mv` with several sources, or a `test -f` before the `mv`. Nor is any of these commands in another PID namespace, unless it waits in the lookup of the file.

**Tests.** `BlockedCommandTest`. `KnownIssueBlockedCommandTest` shows what remains.
