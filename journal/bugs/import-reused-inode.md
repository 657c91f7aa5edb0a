# `fs import` gave a new file the content of a deleted one

Found by an independent tester (a model).

**Symptom.** In a source that was in use, 39 of 43 new files became links to the copies of deleted files. The exit status was 0.

**Cause.** A link group was identified by device and inode number, which ext4 reuses.

**Fix.** The birth time is part of the identity. A later name with another change time fails its entry, which covers file systems without birth times
and files that change between their names. It costs one `statx` per entry.

**Test.** `DoesNotLinkANameToTheCopyOfAnotherVersion`.
