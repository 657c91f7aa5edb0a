# `read_file` returned bytes that its name never had

Found by an independent tester (a model).

**Symptom.** A publisher exchanged two names and rewrote the unpublished file. A reader of the published name got the
half-written content.

**Cause.** For a file in another partition than its name, the entry and the content were read at two instants. So they
were when a large read started again.

**Fix.** Those reads state the name, and the file's partition checks it against the file's links. A server of an earlier
release ignores it.
That alone starved a slow reader of a name that is replaced steadily. After 16 attempts it therefore accepts a file that has lost the name, if
its modification time does not exceed the directory's change time at the lookup. A writer that sets that time back defeats this check, as do
different clocks. Times in the future starve the reader (`KnownIssueReadFileRaceTest`). A change time of the content alone is not tried.

**Test.** `ReadFileRaceTest`.

**Cost.** Not measured. Such a read uses no cached content unless its entry is cached too, and gives `kUnavailable`
after 1,000 renames during one call.
