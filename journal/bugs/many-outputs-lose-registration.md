# Writes in turn to thousands of files each waited for a commit

**Cause.** A registration ended 1 s after its last write. Once a pass over the files took longer, each write waited for a new registration, which kept every later pass as slow. Each buffer's timer also caused a commit per write.

**Fix.** The idle time grows by 10 ms for each writable file beyond 100, and the timers start at most 500 commits a second. In a prototype, 100,000 writes to 10,000 files took 12,146 requests instead of 198,348.
The cost is that a crash marks more files, and loses up to 31 s of unflushed writes.

**Test.** `OutputLifecycleTest.WritesToThousandsOfFilesInTurnShareTheirCommits`.
