# A read blocked on a compacted file if one server was unreachable

Found by an independent tester (a model).

**Symptom.** A second `cat` was still blocked after 45 s.

**Cause.** Cached extents named deleted chunks. Only a group's leader reports a deletion, and the client asked the other
replicas for ever.

**Fix.** After a second without success, the reader fetches the extents again.

**Test.** `CompactedFileIsReadWhileTheChunkLeaderIsUnreachable`.

**Cost.** A blocked read lists its extents once a second.
