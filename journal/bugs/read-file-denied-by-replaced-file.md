# `read_file` was denied for a name that was always readable

Found by an independent tester (a model).

**Symptom.** A publisher replaced a file by an exchange, and then gave the old file mode 0600. At a round trip of 60 ms, 397 of another
user's 457 reads gave `kAccessDenied`. The file was in another partition than its directory.

**Cause.** The file's partition checked the current mode before the [required name](read-file-after-rename.md). The client's
read of a replaced file checked the current mode too.

**Fix.** The server checks the name first. The client checks the attributes that came with the content, because a server of an earlier release
makes no other check. Such a server can still deny by the current mode. For a root-squashed key, so did every server up to 42d504e, because it checked
a descriptor's read of root's file before the name.

The first version checked the mode in a later request. With servers of 41a3df7, a second tester (a model) got the bytes of another user's file of mode 0600,
which had been overwritten and made readable in between. The suite runs no earlier release, so only that tester's script shows it.

A client learns from a lease grant that its key squashes root. Without a cache, its check therefore admits uid 0 and group 0.
With servers of 41a3df7, a third tester (a model) read another user's file of mode 0600 that way. Before feature version 4, the client therefore asks the server too.

**Servers before feature version 4.** A fourth tester (a model) changed the mode and the content between that check and the read, and a squashed uid 0 got the new content.
Taking the squashing from the client's key was not tried, and an upgrade now starts from 42d504e.

**Test.** `SlowReaderIsNotDeniedByTheModeOfAReplacedFile`, `SlowReaderIsDeniedByThePublishedMode`, `RootSquashedReaderIsJudgedByThePublishedMode`. In three runs of the tester's
case, all 101 reads succeeded within 2.6 s.

**Cost.** None: from feature version 4, such a read takes one request less.
