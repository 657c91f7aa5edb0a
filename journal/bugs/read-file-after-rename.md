# `read_file` returned bytes that its name never had

Found by an independent tester (a model).

**Symptom.** A publisher exchanged two names and rewrote the unpublished file. A reader of the published name got the
half-written content.

**Cause.** For a file in another partition than its name, the entry and the content were read at two instants. So they
were when a large read started again.

**Fix.** Those reads state the name, and the file's partition checks it against the file's links. A server of an earlier
release ignores it.
That alone starved a slow reader of a name that is replaced steadily. After 16 attempts it therefore accepts a file that has lost the name, if
its content has not changed since. Each replica keeps its partition's last 4,096 link and attribute changes in memory, with the file's change
time before and after each. Every change increases that time, so an unbroken chain from the loss of the name to the present time proves
that nothing was written. Without such a chain, as after a failover, the reader looks the name up again.

An earlier rule compared the file's modification time with the directory's change time. An old time or different clocks made it return
rewritten content, and future times starved the reader. Reading one version before and after a lookup would starve it too: each lookup
finds a new file.

At first the chain held only link changes, so a `chmod` of each replaced file starved the reader: 2 of a tester's 9 reads failed. A
record of an attribute change now keeps the previous attributes, and the read checks and returns those that the name had.
All 690 reads of that case then succeeded, within 2.7 s.

**Test.** `ReadFileRaceTest`, `ReadOfARemovedNameUsesTheModeAtItsRemoval`, `RecentLinkChangesTest`.

**Cost.** Not measured. Such a read uses no cached content unless its entry is cached too, and gives `kUnavailable`
after 1,000 lost races in which the replaced file was written. The records take up to about 550 KiB per replica.
