# An exiting or killed writer overwrote a truncated file

Found by an independent tester (a model).

**Symptom.** In an outage, a job blocked in its exit and later overwrote its rerun's published output. A killed writer
overwrote a file that `cp -p` had restored.

**Cause.** An exiting process receives no signal, so its writes never became
[conditional](killed-writer-overwrites-rerun.md). That condition also took an equal size and modification time for
unchanged content.

**Fix.** From feature version 4, a file records its last truncation to zero. A killed writer's commit fails after one,
and so does that of any `close` that has waited 2 s. The full condition would have discarded the writes of running
processes that share a file.

**Test.** `ProcessThatIsBlockedInItsExitDoesNotOverwriteTheRerun`,
`AbandonedWritesDoNotOverwriteAFileThatWasRestoredWithItsTime`.

**Cost.** Such a `close` gives `EIO` if another client truncates the file meanwhile. The exit still waits.
