# A file that had just got its first name gave `ESTALE` in place of `ENOTDIR`

**Found by** the simulator (`projects` 64000308 at 3b6a7f38).

**Symptom.** After the `link` of an unnamed file into another partition had returned, a listing of that file gave a stale handle. So did a lookup or a creation in it.

**Cause.** Those calls lock one entry, which does not conflict with the intent on the file's links. They read the record without the committed link, and found an orphan.

**Fix.** A call that finds an unnamed file under the lock of an entry reads it again under the lock of its links. That changes the result of a logged command, so it needs feature version 6.

**Test.** `IsNotStaleAsADirectoryOperandAfterItsLinkHasReturned`.

**Cost.** Such a call waits for the decision of the link.
