# A caller in another PID namespace opened a removed file by handle

Found by an independent tester (a model): `open_by_handle_at` read a file that another mount had removed.

## Cause

An `open` that races a replacement must succeed, and sends the same upcalls. The daemon told the two apart by the thread's next upcalls after `ESTALE`.
All such callers have the thread id 0, so it refused none.

## Fix

`OrphanOpenFilter` follows names instead of threads. A repeated `open` looks up the name of the refused file again, so a file that is found under that name
within 5 s may be opened for 5 s, even if it is removed. Any other removed file is refused.

Counting the outstanding refusals would be tighter, but two `open` calls that are refused for one file look like the two attempts of one handle.
Their repetitions would then get `ESTALE`.

A repetition has the uid of the refused call, so only that user's lookups count (`HandleIsStaleAfterAnotherUsersRefusalForTheSameName`).

A handle still opens a file that a user looked up just after its own refusal for the same name, and that was then removed (`KnownIssueOrphanOpenTest`). It also opens a removed
directory, as `..` must.

## Test

`MountOrphanOpenTest`. The cost is one table entry per inode that such a caller has looked up, and one repetition of a racing `open`. Not measured.
