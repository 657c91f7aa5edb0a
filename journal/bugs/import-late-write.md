# A late write of a killed import changed a modification time

Found by an independent tester (a model).

**Symptom.** A repetition that ended within 2 s exited with 0, and 1 to 4 of 400 files then got the present time.

**Cause.** The repetition continued the temporary file, to which a write of the killed run was still on its way.

**Fix.** A temporary file of an earlier run is continued only 5 s after the start. Servers refuse a mutation after 2 s, plus the latency that its
sender has seen under overload. If that latency exceeds 3 s, a late write can still change the time, but not the content.

**A late creation.** Another independent tester (a model) showed that the fix missed the creation of the temporary file. The repetition found no such file, did not wait, and exited with 0.
The late request then left an empty file and changed its directory's time. Now an import waits those 5 s before it adds or replaces any entry in an existing directory, and looks an absent name up again.
It also waits before it creates a marker or makes a target writable. So an update, or an import into an existing `PATH`, takes at least 5 s. An import into a new `PATH` does not wait.

**Still open.** Three remedies were considered, and none built. Waiting for the whole timeout would delay each resumption by a minute, and the earlier run's timeout is unknown. A limit on the lifetime would
fail imports on overloaded servers. A lock on each temporary file would let the servers refuse the write, for two more log entries per file and client.

**Tests.** `LateWriteOfAKilledImportChangesNoTime`, `LateCreationOfAKilledImportLeavesNoTemporaryFile`, and the expected failure `LateWriteChangesATimeAfterASlowRefusal`.
