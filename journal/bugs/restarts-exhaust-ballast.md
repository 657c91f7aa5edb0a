# Restarts on a full disk used up the ballast

**Found by** an independent tester (a model).

**Symptom.** Another program filled the disk before each start of a server. After some restarts the server did not start.

**Cause.** A start writes a new manifest and deletes the old one. For those few blocks the server released 1 MiB of the ballast, which grew again
only above the reserve. The other program took the rest.

**Fix.** Releases double from 16 KiB. Before it listens, and for 5 s after any later release, the server reallocates the released bytes that
are free. It takes no more than those, since on a shared disk that would take what another server has released for a write.

A program that writes during the start can still take some blocks each time: a file system cannot pass blocks from one file to another.

**Test.** `FullDiskTest.RestartsWithRepeatedFillsKeepTheBallast`. In one run, 20 restarts lost 0 bytes.

**Cost.** Up to seven more failed attempts for a large write to a full disk. Not measured.
