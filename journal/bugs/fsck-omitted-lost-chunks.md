# `fsck` did not list the files of lost chunks

An independent tester (a model) followed the advice of `status` for a lost chunk, and `fsck` called the tree consistent. It only checked that the catalog lists each chunk.

The lookup now also says which chunks the leader has recorded as lost. `fsck` tries to read those, and lists their files as unreadable.

Test: `LostChunkTest.FsckListsTheFilesOfLostChunks`.
