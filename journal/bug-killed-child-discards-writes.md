# A killed child discarded its parent's writes

Found by an independent tester (a model). A regression of [an earlier fix](bug-killed-writer-overwrites-rerun.md).

**Symptom.** A child that had only inherited a descriptor was killed in an outage. Its parent got `EIO` and lost bytes.

**Cause.** Every cancelled FLUSH made the file's buffer conditional, whoever had written it.

**Fix.** It does so only if the killed process may have written through that open file description. A writer that the
kernel did not name, or an exited thread other than a main thread, may be part of any process.

A file has one buffer, and a block may mix processes. If the killed process has written too, and another client changes
the file first, a running process still loses its buffered writes and gets `EIO`.

**Test.** `ChildWithAnInheritedDescriptorKeepsTheWritesOfItsParent`. `KnownIssueKilledCallerTest` shows the remainder.

**Cost.** Not measured: one system call per writing thread and open file description.
