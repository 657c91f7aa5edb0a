# `read_file` returned bytes that its name never had

Found by an independent tester (a model).

**Symptom.** A publisher exchanged two names and rewrote the unpublished file. A reader of the published name got the
half-written content.

**Cause.** For a file in another partition than its name, the entry and the content were read at two instants. So they
were when a large read started again.

**Fix.** Those reads state the name, and the file's partition checks it against the file's links. A server of an earlier
release ignores it.
That alone starved a slow reader of a name that is replaced steadily. After 16 attempts it therefore accepts a file that has lost the name, if
only its links have changed since. Each replica keeps its partition's last 4,096 link changes in memory, with the file's change
time before and after each. Every change increases that time, so an unbroken chain from the loss of the name to the present time proves
that nothing was written. Without such a chain, as after a failover, the reader looks the name up again.

An earlier rule compared the file's modification time with the directory's change time. An old time or different clocks made it return
rewritten content, and future times starved the reader. Reading one version before and after a lookup would starve it too: each lookup
finds a new file.

**Test.** `ReadFileRaceTest`, `RecentLinkChangesTest`.

**Cost.** Not measured. Such a read uses no cached content unless its entry is cached too, and gives `kUnavailable`
after 1,000 lost races in which the replaced file was changed, even by a `chmod`. The link changes take up to 128 KiB per replica.
