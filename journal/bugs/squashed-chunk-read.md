# A root-squashed key could read any chunk

**Found by** a review of the design (a model).

**Symptom.** A modified client that guessed a chunk's id got the bytes of a file that only root may read.

**Cause.** Only the query for a file's extents checked a permission.

**Fix.** The receiver marks a read from such a key. The replica asks the partition for the attributes of the chunk's owner, and refuses unless some
user other than root may read or execute it. It remembers up to 1,024 permitted chunks. The refusal is `kChunkExpired`, because released clients retry
an unknown error until their deadline, but read the extents again after that one. A token in each extent was rejected: stored extents have
none, and the servers share no secret.

The client could also write an extent with the guessed id into a file of its own, and wait for compaction to copy it. Compaction now
checks the owner of each source.

**Test.** `SquashedChunkReadTest`.

**Cost.** Not measured. One query for a root-squashed key's first read of a chunk on each replica, which therefore waits for the file's
partition even if the client has cached the extents. One query for each compaction and chunk group.

## A cut-off server accepts a revoked key

This stays open. A server that reaches no peer receives the same messages whether or not a key was revoked meanwhile, so it can refuse that key
only by refusing all. It already refuses changes and metadata reads. What remains is the map, its status and its chunks. `status` and a forced
recovery need the first two from exactly such a server, and a chunk must stay readable if that server has its only intact copy.
