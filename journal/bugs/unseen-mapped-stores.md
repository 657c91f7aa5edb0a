# `SEEK_DATA` and `utimensat` ignored mapped stores

Found by an independent tester (a model).

**Symptom.** `cp` copied zeros from a sparse file that was filled through a mapping. A time that was set after a store
was replaced later.

**Cause.** The daemon learns of a store only at its write-back.

**Fix.** Both calls first evict the pages of a file that may have stores. `stat` gives such a file at least one block,
because a file without blocks can be taken for one hole.

**Test.** `StoreIntoAHoleIsData`, `WriteBackKeepsALaterModificationTime`.

**Cost.** Not measured: those pages are read again.
