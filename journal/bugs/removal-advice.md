# `remove-server` said to delete what may be the last copy of a chunk

**Found by** an independent tester (a model), from the code. A cluster test confirmed it.

**Symptom and cause.** The command always ended with "Stop it and delete its directory". A lost chunk blocks no move, and a removed
server can still return it.

**Fix.** It says to keep the directory and the key if any server lacks a chunk, is still comparing its files, or does not answer. The exit
status stays 0, because the removal is complete, and the recovery from a lost majority has to continue past it.

**Test.** `LostChunkCommandTest.RemoveServerSaysToKeepTheDirectory`.

**Cost.** None.
