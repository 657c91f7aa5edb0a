# A killed child discarded its parent's writes

Found by an independent tester (a model). A regression of [an earlier fix](killed-writer-overwrites-rerun.md).

**Symptom.** A child that had only inherited a descriptor was killed in an outage. Its parent got `EIO` and lost bytes.

**Cause.** Every cancelled FLUSH made the file's buffer conditional, whoever had written it.

**Fix.** It does so only if the killed process may have written through that open file description. A writer that the
kernel did not name, or an exited thread other than a main thread, may be part of any process.

A conflict at first also discarded the writes of running processes. Each block now belongs to one open file description,
and only those of the killed writer's are discarded. Descriptions that write in turn therefore make smaller blocks.

**Test.** `ChildWithAnInheritedDescriptorKeepsTheWritesOfItsParent`.
`WritesOfAnotherProcessAreStoredWithoutThoseOfAKilledWriter`.

**Cost.** Not measured: one system call per writing thread and open file description.
