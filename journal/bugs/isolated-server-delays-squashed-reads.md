# An isolated server delayed root-squashed reads

**Found by** an independent tester (a model), as a regression of the [permission check](squashed-chunk-read.md).

**Symptom.** With one of three servers cut off from its peers, reading 45 files took 30 s instead of 0.1 s.

**Cause.** That server waited 2 s for the file's partition before each refusal, and only then did the client try another replica.

**Fix.** It refuses at once, and queries in the background, if the partition did not answer its last query or the chunk group has no
known leader. A successful background query ends that, so a chunk group without a majority still serves. The fix is in the server
so that released clients gain too. A short timeout was rejected, because a slow partition would then block all such reads.

**Tests.** `OwnerQueriesTest`.

**Cost.** One more attempt for a read during an election of its chunk group; not measured.
