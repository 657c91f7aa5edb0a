# A killed library job's rename published its rerun

**Symptom.** A Python job was killed while its `rename` waited in a short outage. The request arrived after the rerun had truncated the file, and published half of that. An independent tester (a model) found it.

**Cause.** A request stays valid for 2 s. Only a mount delays its caller's exit for that long.

**Fix.** A library client that has opened a `File` looks the source up, and sends its id and change time with the rename. Only a living caller repeats a refused one, and its third attempt has no condition. It costs a lookup per rename.
The rename of a directory checks only its id, and a `link` or a late unbuffered write has no condition.

**Test.** `LateRenameOfALibraryJobDoesNotPublishItsRerun`.
