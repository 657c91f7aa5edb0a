# A mapping showed bytes beyond a truncation

**Symptom.** With `--page-cache`, a mapping showed bytes after the end of its file, although its own thread had truncated them. The simulator found it (workload `pages`, seed 73000596).

**Cause.** A `READ` filled the last page while the file was larger than the page inode. The truncation then raised the inode's size instead of lowering it, so nothing zeroed the rest of that page.

**Fix.** A reply to a `READ` has zeros from the inode's size to the end of that page. A growth writes the bytes there anyway.

**Test.** `MappingShowsNoByteOfATruncatedAppend`.
