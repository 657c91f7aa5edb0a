# A killed library job's rename published its rerun

**Symptom.** A Python job was killed while its `rename` waited in a short outage. The request arrived after the rerun had truncated the file, and published half of that. An independent tester (a model) found it.

**Cause.** A request stays valid for 2 s. Only a mount delays its caller's exit for that long.

**Fix.** A library client that has opened a `File` looks the source up, and sends its id and change time with the rename. Only a living caller repeats a refused one, and its third attempt has no condition. It costs a lookup per rename.

A late `link` or rename of a directory had the same effect, and no condition can cover a directory's files. During those two calls the client therefore takes the fences of its last 4,096 outputs again, if the call publishes them.
The rerun's truncation then waits 12 s for the dead process. That costs two log entries per file, and a rename of a directory also resolves the paths of those outputs. A `File`'s late write is covered by its [own fence](library-file-had-no-fence.md).
Calls without a fence [carry a condition](unfenced-call-reaches-rerun.md) instead.

**Tests.** `LateRenameOfALibraryJobDoesNotPublishItsRerun`, `LatePublicationTest`.
