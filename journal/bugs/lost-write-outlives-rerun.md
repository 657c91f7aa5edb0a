# A lost write blocked renames after a rerun had published the file

Found by an independent tester (a model).

**Symptom.** A mount that had lost writes to a file kept refusing to rename it or its directory, although another mount had
truncated, written and published it.

**Cause.** Only its own truncation, or the removal of the file, ended the refusal.

**Fix.** The client's poll, every 10 s, also ends it if the file was truncated to zero after the lost writes, has content,
and has had a rename or another change of its metadata since. A truncation alone is not enough: the failed job could then
publish the rerun's unfinished output. Descriptors that were open keep the error.

**Open.** A `chmod` directly after a write of the unfinished rerun ends the refusal too
(`ChmodByAnUnfinishedRerunEndsTheRefusalOfTheFirstJob`). A file's attributes do not distinguish it from a rename. The file then lacks no
accepted write, and any other client can rename it as well.

**Tests.** `LostWriteBlocksItsClientUntilTheRerunHasPublishedTheFile`, `LostWriteKeepsBlockingTheOutputOfAnUnfinishedRerun`.

**Cost.** One empty write for each poll that finds such a file changed.
