# A closed file was abandoned when its daemon was killed

**Symptom.** `kill -9` of the daemon directly after `close` left the file `abandoned`: in 9 of 10 runs for a file that was created or truncated and never written, and in 1 of 5 for a mapped one.
Files that were written with `write` were never affected (20 runs).

**Cause.** FLUSH does not say whether a `close` is the last, and a shell closes its output once before it writes. Such a registration therefore ends at RELEASE, for which `close` does not wait.
Ending it at each FLUSH would raise a shell's publication from three commits to five.

**Fix.** The daemon's successor releases the registration: 0 of 15 runs. If the whole host crashes in that millisecond, the rename still fails with `EIO`, as for any crashed writer.
