# An owner could not find the file that blocked a directory's rename

**Symptom.** After a node's crash, the `mv` of a run directory gave `EIO` because of an open log. `fs incomplete list` needed a key, and `accept` refused a directory.

**Fix.** Both commands walk a directory on the mount, and read `system.tetherfs.writers` of each file. That costs a request per file, but the kernel checks the caller's permissions and no new request is needed.
`accept` also takes files with a registration, because a writer that has just crashed is not listed for 10 s.

**Test.** `IncompleteFilesTest.OwnerFindsAndAcceptsTheFilesBelowADirectoryWithoutAKey`.
